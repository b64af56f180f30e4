package io.fencepost.node.storage.records;

import io.fencepost.node.storage.memory.RecordMemory;

final class Commons {
  /** The tests' stores share it as a node's do. It has no cache, which could hide a wrong file. */
  static final RecordCommons SHARED = new RecordCommons(24 << 20, new RecordMemory(0, () -> false));

  private Commons() {}
}
