package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.protocol.LogEntry;

/**
 * The formats of log entries, images and charters. A replica stops at a format that it does not
 * know, and drops every field that it does not know.
 *
 * <p>In a rolling upgrade a new node leads old ones. So a release that raises {@link #NEWEST} may
 * log what that format brings, and stamp an entry with it, only once the charter has it. Placement
 * writes it there when every member has said that it reads the format. No format needs that care
 * today, since all nodes stop for the upgrade to {@link #OLDEST_PEER}.
 */
public final class Formats {
  /** The oldest that this version reads. */
  public static final int OLDEST = 3;

  /** No node of an earlier format can be a peer, or open a folder again. */
  public static final int OLDEST_PEER = 10;

  /** From this one on, a deletion with events is queued with the part that it removes. */
  static final int KEEPS_DELETED_PARTS = 10;

  /** The newest that this version reads. */
  public static final int NEWEST = 10;

  private Formats() {}

  /** With the format that every peer reads. */
  public static LogEntry stamp(LogEntry.Builder entry) {
    return entry.setFormat(OLDEST_PEER).build();
  }

  static int checked(int format) {
    checkState(
        format <= NEWEST,
        "The shard's data has format %s, but this version of Fencepost reads only up to %s."
            + " Upgrade this node.",
        format,
        NEWEST);
    return format;
  }
}
