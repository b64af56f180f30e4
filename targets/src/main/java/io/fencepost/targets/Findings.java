package io.fencepost.targets;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Finding.Level;

/** What {@link Target#check} reports. */
public final class Findings {
  /** The subject by which a command tells that a node has looked at newly mapped columns. */
  public static final String NEW_COLUMNS = "new columns";

  /** The same for a node that has tried to mark a pause in the fence. */
  public static final String PAUSE = "pause";

  /** The same for whether that node itself has heard of the pause, and has no call open. */
  public static final String REST = "rest";

  /** There is one such finding for each of {@link DatabaseSpec#namesakesOf}. */
  public static final String SHARED_TABLE = "shared table";

  /** A problem if the database holds any row or token. */
  public static final String CONTENTS = "contents";

  /** A problem if the fence is another's, or is lost. */
  public static final String OWNER = "owner";

  /** A warning if the database needs its updates in the order of commits. */
  public static final String CONSTRAINTS = "constraints";

  /** A problem if a statement must say a parameter's type. It stops no delivery. */
  public static final String CASTS = "casts";

  private Findings() {}

  public static Finding good(String subject, String detail) {
    return of(Level.GOOD, subject, detail);
  }

  public static Finding warning(String subject, String detail) {
    return of(Level.WARNING, subject, detail);
  }

  public static Finding problem(String subject, String detail) {
    return of(Level.PROBLEM, subject, detail);
  }

  /**
   * @param remedy what makes commits wait for it, to follow "To prevent that, "
   */
  public static Finding asynchronousStandby(String which, String remedy) {
    return warning(
        "standby",
        "Commits do not wait for every standby (%s), so a fail-over can lose updates that the server has confirmed. To prevent that, %s."
            .formatted(which, remedy));
  }

  private static Finding of(Level level, String subject, String detail) {
    return Finding.newBuilder().setLevel(level).setSubject(subject).setDetail(detail).build();
  }
}
