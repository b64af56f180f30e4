package io.fencepost.node.replication;

import io.fencepost.node.disk.NoteFile;
import io.fencepost.node.disk.Notes;
import io.fencepost.node.replication.RestartGuard.Standing;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's disk holds, and its floor, as the next process will find them among the {@link
 * Notes}. A disk that matches has forgotten nothing, and one that is behind is an old copy. Any
 * thread may call.
 *
 * <p>Each change is announced before it begins, and confirmed once it is synced and before anyone
 * is told of it. A crash so leaves the disk between the least and the most that the note says.
 * Until the replica has a floor it promises nothing, and the last process's note stays as it is.
 */
final class ReplicaNote {
  static final int NUMBERS = 12;

  /**
   * What a disk holds.
   *
   * @param ballot see {@link VoteFile#ballot}
   * @param log the end of the log or the snapshot. Its own term does not count.
   */
  private record Held(long ballot, Mark log) {
    boolean lacksSomeOf(Held other) {
      return ballot < other.ballot || log.logIsBehind(other.log);
    }
  }

  private record Content(long epoch, Held least, Held most, Standing standing) {
    static Content of(long[] numbers) {
      return new Content(
          numbers[0],
          new Held(numbers[1], new Mark(0, numbers[2], numbers[3])),
          new Held(numbers[4], new Mark(0, numbers[5], numbers[6])),
          new Standing(new Mark(numbers[7], numbers[8], numbers[9]), numbers[10], numbers[11]));
    }

    long[] numbers() {
      Mark floor = standing.floor();
      return new long[] {
        epoch,
        least.ballot(),
        least.log().logTerm(),
        least.log().logIndex(),
        most.ballot(),
        most.log().logTerm(),
        most.log().logIndex(),
        floor.term(),
        floor.logTerm(),
        floor.logIndex(),
        standing.firstFloorIndex(),
        standing.firstUnusedTerm()
      };
    }
  }

  private final NoteFile file;
  private final long epoch;
  private final HeldGroups heldGroups;
  private final int group;
  private final ClockNote clock;
  private Optional<Content> found;
  private @Nullable Standing standing;
  private long ballot;
  private long nextBallot;
  private Mark log = Mark.ORIGIN;
  private Mark nextLog = Mark.ORIGIN;
  private Mark snapshot = Mark.ORIGIN;

  ReplicaNote(Notes notes, HeldGroups heldGroups, int group) {
    this.heldGroups = heldGroups;
    this.group = group;
    clock = new ClockNote(notes, group);
    file = notes.file("group-" + group, NUMBERS);
    epoch = notes.epoch();
    found = file.read().filter(numbers -> numbers.length == NUMBERS).map(Content::of);
  }

  static ReplicaNote of(Notes notes, int group) {
    return new ReplicaNote(notes, new HeldGroups(notes), group);
  }

  /** For files that are only inspected. */
  static ReplicaNote none() {
    return of(Notes.open(Optional.empty(), 0), 0);
  }

  ClockNote clock() {
    return clock;
  }

  /** Whether this node is known never to have had a floor in the group. */
  boolean showsNeverHeld() {
    return heldGroups.hasNeverHeld(group);
  }

  /** Rule note_shows_old_disk. Ask before anything changes. */
  synchronized boolean showsOldDisk() {
    return found.filter(it -> held().lacksSomeOf(it.least())).isPresent();
  }

  /** It bounds all that the replica has promised. The origin if there is no note. */
  synchronized Mark recalled() {
    return found
        .map(
            it ->
                it.least()
                    .log()
                    .merge(new Mark(VoteFile.termOf(it.least().ballot()), 0, 0))
                    .merge(it.standing().floor()))
        .orElse(Mark.ORIGIN);
  }

  /**
   * Rule note_keeps_the_floor: what to go on with, if the disk matches. Ask before anything
   * changes. A disk that is ahead has been used without this note, which so must never vouch.
   */
  synchronized Optional<Standing> vouch() {
    if (showsOldDisk()) {
      return Optional.empty();
    }
    if (found.filter(it -> it.most().lacksSomeOf(held())).isPresent()) {
      delete();
    }
    return found.filter(it -> it.epoch() == epoch).map(Content::standing);
  }

  synchronized void delete() {
    found = Optional.empty();
    standing = null;
    file.delete();
  }

  synchronized void floorWillBe(Standing next) {
    heldGroups.add(group);
    standing = next;
    write();
  }

  synchronized void ballotWillBe(long next) {
    nextBallot = next;
    write();
  }

  synchronized void ballotIs(long synced) {
    ballot = synced;
    ballotWillBe(synced);
  }

  synchronized void logWillEndAt(Mark next) {
    nextLog = next;
    write();
  }

  synchronized void logEndsAt(Mark synced) {
    log = synced;
    logWillEndAt(synced);
  }

  /** It is not announced. A crash just as one arrives from the leader costs a guarded start. */
  synchronized void snapshotEndsAt(Mark synced) {
    snapshot = synced;
    write();
  }

  private Held held() {
    return new Held(ballot, log.merge(snapshot));
  }

  private void write() {
    if (standing != null) {
      Mark shorter = nextLog.logIsBehind(log) ? nextLog : log;
      Held least = new Held(Math.min(ballot, nextBallot), shorter.merge(snapshot));
      Held most = new Held(Math.max(ballot, nextBallot), log.merge(nextLog).merge(snapshot));
      file.write(new Content(epoch, least, most, standing).numbers());
    }
  }
}
