package io.fencepost.node.replication;

import io.fencepost.node.disk.NoteFile;
import io.fencepost.node.disk.Notes;
import io.fencepost.node.log.LogListener;
import java.util.concurrent.TimeUnit;

/**
 * How the wall clock stood to the monotonic one when a replica's log last grew. That clock runs on
 * for as long as the notes last, so the next process can time its stop whatever the other did.
 */
final class ClockNote {
  private static final int NUMBERS = 2;

  private final NoteFile file;
  private long notedIndex;

  ClockNote(Notes notes, int group) {
    file = notes.file("clock-" + group, NUMBERS);
  }

  void recallTo(LogListener listener, Mark atStart) {
    notedIndex = atStart.logIndex();
    file.read()
        .filter(numbers -> numbers.length == NUMBERS)
        .ifPresent(numbers -> listener.recallClock(numbers[0], numbers[1]));
  }

  /** One thread calls it, every few heartbeats. */
  void tick(Mark own) {
    if (own.logIndex() != notedIndex) {
      notedIndex = own.logIndex();
      long monotonicMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      file.write(own.logTerm(), System.currentTimeMillis() - monotonicMillis);
    }
  }
}
