package io.fencepost.node.fitness;

import io.fencepost.protocol.Fitness;

/**
 * What keeps a node from leading, if anything.
 *
 * @param why for an operator, and empty if nothing does
 */
public record Finding(Handicap handicap, String why) {
  public static final Finding NONE = new Finding(Handicap.NONE, "");
  static final Finding DEMOTED = new Finding(Handicap.OPERATOR, "an operator has demoted it");

  public enum Handicap {
    NONE,
    OPERATOR,
    DATABASE,
    DISK,
    PROCESSOR,
    LINKS
  }

  public Fitness fitness() {
    return switch (handicap) {
      case NONE -> Fitness.FIT;
      case OPERATOR -> Fitness.DEMOTED;
      case DATABASE -> Fitness.CUT_FROM_DATABASE;
      case DISK, PROCESSOR, LINKS -> Fitness.SLOW;
    };
  }
}
