package io.fencepost.node.disk;

import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.LogEnd;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the {@link Notes} say of the node's log and of each replica in it, and the verdict of a
 * start. A log that reaches the noted end has forgotten nothing. One that does not is an old copy.
 *
 * <p>The starts between which the log never went back form a <em>streak</em>, with a random number.
 * A replica's note vouches only within its streak, since the replica may not open at every start.
 *
 * <p>An operator may put the true disk back after a start on a copy, or on an empty one. So the end
 * of a broken streak is kept, and a replica's note stays in that streak until it takes part again.
 */
final class LogNotes {
  private static final int END_NUMBERS = 4;
  private static final long MOST_EPOCHS = 1L << 32;

  /** The terms and indexes of one history say nothing of another. */
  private static final Note BOUNDS_NOTHING = new Note(0, Position.NONE, false);

  private record Kept(long epoch, long streak, long history, Note note) {
    static final int NUMBERS = 7;

    static Kept of(long[] numbers) {
      Note note = new Note(numbers[3], new Position(numbers[4], numbers[5]), numbers[6] == 1);
      return new Kept(numbers[0], numbers[1], numbers[2], note);
    }

    long[] numbers() {
      Position last = note.last();
      return new long[] {
        epoch, streak, history, note.term(), last.term(), last.index(), note.sound() ? 1 : 0
      };
    }
  }

  private final Notes notes;

  /** The streak, the synced ticket, and the two runs of which the log's last batch may be. */
  private final NoteFile end;

  private final Map<Integer, NoteFile> filesByGroup = new ConcurrentHashMap<>();

  // Set while the log opens, before any other thread has this object.
  private long streak = new SecureRandom().nextLong();
  private long run;
  private LogEnd foundEnd = new LogEnd(0, 0);
  private boolean wentBack;

  LogNotes(Notes notes) {
    this.notes = notes;
    end = notes.file("log", END_NUMBERS);
  }

  /**
   * Before the new run writes anything. It is announced, or a crash during the start would make a
   * sound log look like a copy. The note that shows an old copy stays until {@link #synced}.
   */
  void compareWith(LogEnd found, long newRun) {
    run = newRun;
    foundEnd = found;
    long[] noted = end.read().filter(it -> it.length == END_NUMBERS).orElse(null);
    if (noted == null) {
      return;
    }
    wentBack = !reaches(noted);
    if (wentBack) {
      endOfBroken(noted[0]).write(noted);
    } else {
      streak = noted[0];
      end.write(streak, noted[1], found.run(), run);
    }
  }

  /** The same replica, with a loss if its note shows one. That must be synced before it opens. */
  StoredReplica judge(int group, StoredReplica stored) {
    Kept kept = keptOf(group).filter(it -> wentBack && !isOfThisLog(it)).orElse(null);
    if (kept == null) {
      return stored;
    } else if (kept.history != stored.state().history()) {
      return stored.behind(BOUNDS_NOTHING);
    } else if (isAhead(stored, kept.note)) {
      vouchForNoOtherLog(group);
      return stored;
    }
    return stored.behind(kept.note);
  }

  Start startOf(int group, StoredReplica stored) {
    return keptOf(group)
        .filter(it -> it.history == stored.state().history())
        .map(this::startBy)
        .orElse(Start.GUARDED);
  }

  private Start startBy(Kept kept) {
    if (!kept.note.sound() || !isOfThisLog(kept)) {
      return Start.GUARDED;
    } else if (kept.epoch == notes.epoch()) {
      return Start.TRUSTED;
    }
    return notes.hasOnlyFailedSince(kept.epoch) ? Start.REOPENED : Start.GUARDED;
  }

  /** For the log's writer, before any replica hears of that sync. */
  void synced(long ticket) {
    end.write(streak, ticket, run, run);
  }

  /** Any thread may call. */
  void keep(int group, long history, Note note) {
    NoteFile file = fileOf(group);
    synchronized (file) {
      file.write(new Kept(notes.epoch(), streak, history, note).numbers());
    }
  }

  /** For a replica that has promised nothing since this start. */
  void keepWhileWaiting(int group, long history, Note note) {
    if (keptOf(group)
        .filter(it -> it.streak != streak || startBy(it) == Start.REOPENED)
        .isEmpty()) {
      keep(group, history, note);
    }
  }

  /** For a promise that is not in the log. The note then only bounds what a copy may lack. */
  void vouchForNoOtherLog(int group) {
    synchronized (fileOf(group)) {
      keptOf(group)
          .filter(it -> it.streak != streak)
          .ifPresent(
              it -> keep(group, it.history, new Note(it.note.term(), it.note.last(), false)));
    }
  }

  boolean mention(int group) {
    return keptOf(group).isPresent();
  }

  private boolean isOfThisLog(Kept kept) {
    return kept.streak == streak
        || endOfBroken(kept.streak).read().filter(this::reaches).isPresent();
  }

  private boolean reaches(long[] noted) {
    return foundEnd.reaches(new LogEnd(noted[2], noted[1]))
        || foundEnd.reaches(new LogEnd(noted[3], noted[1]));
  }

  private NoteFile endOfBroken(long brokenStreak) {
    return notes.file("log-" + Long.toHexString(brokenStreak), END_NUMBERS);
  }

  /** It may then have run without notes, and this one bounds nothing. */
  private static boolean isAhead(StoredReplica stored, Note note) {
    return stored.state().term() > note.term() || note.last().isBehind(stored.last());
  }

  /**
   * Epochs count up from a number that is drawn anew after a start on the other engine. A note from
   * before that knows nothing of what the replica has done since.
   */
  private Optional<Kept> keptOf(int group) {
    return fileOf(group)
        .read()
        .filter(numbers -> numbers.length == Kept.NUMBERS)
        .map(Kept::of)
        .filter(it -> Long.compareUnsigned(notes.epoch() - it.epoch, MOST_EPOCHS) < 0);
  }

  private NoteFile fileOf(int group) {
    return filesByGroup.computeIfAbsent(group, id -> notes.file("replica-" + id, Kept.NUMBERS));
  }
}
