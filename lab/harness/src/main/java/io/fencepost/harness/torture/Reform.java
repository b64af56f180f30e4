package io.fencepost.harness.torture;

import java.util.Locale;

/**
 * One thing that the operator of a growing cluster does.
 *
 * @param seed fixes which node or shard, and how long before the next fault
 */
record Reform(Kind kind, long seed) {
  /** With how often, compared with the rest. */
  enum Kind {
    ADD(4),
    SPLIT(3),
    /** A drain that is called off in mid-move. */
    DRAIN_AND_UNDRAIN(2),
    DRAIN_AND_REMOVE(2),
    REPLACE(2),
    /** A node dies for good, and is declared gone. */
    REPLACE_DEAD(2);

    final int weight;

    Kind(int weight) {
      this.weight = weight;
    }
  }

  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
