package io.fencepost.protocol;

/** The two events in which the history database gets an update. No caller can send them. */
public final class HistoryEvents {
  /** The one value of the option {@code receives}. */
  public static final String ALL = "all";

  /** The first. Its value is as {@code TrailRow.parts}. */
  public static final String PARTS = "fencepost.parts";

  /** The second, which an update without events lacks. Its value is as {@code TrailRow.events}. */
  public static final String EVENTS = "fencepost.events";

  private HistoryEvents() {}

  public static boolean goTo(Database database) {
    return database.getJdbc().getReceives().equals(ALL);
  }
}
