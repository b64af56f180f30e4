package io.fencepost.node.storage.records;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;

final class Ranges {
  static final HashRange ALL = of(0, KeyHash.SPACE);

  private Ranges() {}

  static HashRange of(long from, long until) {
    return HashRange.newBuilder().setFrom(from).setUntil(until).build();
  }
}
