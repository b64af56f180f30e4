package io.fencepost.node.base;

import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Stops a node that can no longer trust its disk or its memory. The other nodes carry on. */
public final class Fatal {
  /** EX_SOFTWARE of sysexits.h. */
  public static final int EXIT_CODE = 70;

  private Fatal() {}

  /**
   * Logs the reason and halts at once. No shutdown hook runs, because an orderly stop would write
   * and acknowledge more.
   *
   * @return never; it lets a caller write {@code throw Fatal.stop(...)}
   */
  public static Error stop(String why, @Nullable Throwable cause) {
    try {
      LoggerFactory.getLogger(Fatal.class).error("This node stops: {}", why, cause);
    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
    return new AssertionError(why, cause);
  }
}
