package io.fencepost.node.storage.records;

final class Commons {
  /** The tests' stores share it as those of one node do. */
  static final RecordCommons SHARED = new RecordCommons(24 << 20);

  private Commons() {}
}
