package io.fencepost.cli.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * What keeps a backup from getting on, and since when. However long a copy takes, the wait begins
 * only after it. Any thread may call it.
 */
final class BackupTrouble {
  private static final String NO_LEADER = "Some shard has no leader. See `fencepost status`.";

  private final Stopwatch waited;
  private String why = NO_LEADER;
  private boolean hasBrokenOff;

  BackupTrouble(Ticker clock) {
    waited = Stopwatch.createUnstarted(clock);
  }

  synchronized void note(String why) {
    this.why = why;
  }

  synchronized void shardCopied() {
    why = NO_LEADER;
    hasBrokenOff = false;
    waited.reset();
  }

  /**
   * Only the first begins the wait anew, or a shard that can never be copied would never end it.
   */
  synchronized void copyBrokeOff() {
    if (!hasBrokenOff) {
      waited.reset();
    }
    hasBrokenOff = true;
  }

  /** For the end of a try that has left some shard uncopied. */
  synchronized void checkShorterThan(Duration patience) {
    if (!waited.isRunning()) {
      waited.start();
    }
    checkState(waited.elapsed().compareTo(patience) < 0, "%s", why);
  }
}
