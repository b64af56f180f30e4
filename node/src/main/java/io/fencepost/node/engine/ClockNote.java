package io.fencepost.node.engine;

import io.fencepost.node.disk.NoteFile;
import io.fencepost.node.disk.Notes;
import java.util.concurrent.TimeUnit;

/**
 * How the wall clock stood to the monotonic one when a replica's log last grew. That clock runs on
 * for as long as the notes last, so the next process can time its stop whatever the other did.
 */
final class ClockNote {
  private static final int NUMBERS = 3;

  /** The two clocks are not read at the same instant. */
  private static final long SLACK_MILLIS = 5;

  private final NoteFile file;
  private final long history;
  private long notedTerm;
  private long notedAheadMillis;

  ClockNote(Notes notes, int group, long history) {
    file = notes.file("clock-" + group, NUMBERS);
    this.history = history;
  }

  void recallTo(LogListener listener) {
    file.read()
        .filter(numbers -> numbers.length == NUMBERS && numbers[0] == history)
        .ifPresent(numbers -> listener.recallClock(numbers[1], numbers[2]));
  }

  /** For each entry that carries a command, and so a time. */
  void logGrew(long term) {
    long aheadMillis =
        System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    if (term != notedTerm || Math.abs(aheadMillis - notedAheadMillis) > SLACK_MILLIS) {
      notedTerm = term;
      notedAheadMillis = aheadMillis;
      file.write(history, term, aheadMillis);
    }
  }
}
