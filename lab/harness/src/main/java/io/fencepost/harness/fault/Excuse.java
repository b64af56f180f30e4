package io.fencepost.harness.fault;

import java.util.regex.Pattern;

/** A fault that lets a process halt, but only in the way that this fault causes. */
public enum Excuse {
  /** A node stops, or refuses to start, and says that it has found damage. */
  DAMAGE,
  /** The SIGKILL of a planned crash. */
  CRASH;

  private static final int REFUSED_TO_START = 1;
  private static final int STOPPED_ITSELF = 70;
  private static final int KILLED = 128 + 9;
  private static final Pattern STOP_FOR_DAMAGE = Pattern.compile("(?is)This node stops: .*damaged");
  private static final Pattern REFUSAL_FOR_DAMAGE =
      Pattern.compile("(?ism)^fencepost node: .*damaged");

  /**
   * @param log all that the process printed since its last start
   */
  boolean covers(int exitCode, String log) {
    return switch (this) {
      case CRASH -> exitCode == KILLED;
      case DAMAGE ->
          (exitCode == STOPPED_ITSELF && STOP_FOR_DAMAGE.matcher(log).find())
              || (exitCode == REFUSED_TO_START && REFUSAL_FOR_DAMAGE.matcher(log).find());
    };
  }
}
