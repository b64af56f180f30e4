package io.fencepost.core.state;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;

/**
 * The formats of log entries and images. An entry carries the oldest one that can replay it, since
 * in a rolling upgrade a new node leads old ones, and those stop at a format they do not know.
 */
public final class Formats {
  /** All that a cluster logs unless an operator uses something newer. */
  static final int USUAL = 3;

  private static final int NEWEST = 4;

  private Formats() {}

  /**
   * Witnesses and their alarms do not count. Nobody asks for them, and a replica that passes over
   * them has the same records and queues.
   */
  public static LogEntry stamp(LogEntry.Builder entry) {
    boolean needsNewest =
        needsNewest(entry.getBeginReign())
            || entry.getControlsList().stream().anyMatch(Formats::needsNewest)
            || entry.getIntentsList().stream().anyMatch(Formats::adopts);
    return entry.setFormat(needsNewest ? NEWEST : USUAL).build();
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

  private static boolean needsNewest(BeginReign begin) {
    return begin.getDatabasesVersion() > 0
        || (begin.hasSplit() && begin.getSplit().getVotersCount() == 0);
  }

  private static boolean needsNewest(QueueControl control) {
    return control.hasRetryEntity() || control.hasGiveUp() || control.hasImportBookmark();
  }

  private static boolean adopts(Intent intent) {
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        if (part.getAdopted()) {
          return true;
        }
      }
    }
    return false;
  }
}
