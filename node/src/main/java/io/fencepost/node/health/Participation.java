package io.fencepost.node.health;

import java.util.List;

/**
 * Whether one replica takes part in its group, and on what terms. {@link Health} keeps it up to
 * date, and asking costs no more than reading a field.
 */
public final class Participation {
  /** The replica, as the thread that judges health sees it. No method may block. */
  public interface Replica {
    List<String> voters();

    /** Whether it waits for its restart guard, or is catching up. */
    boolean isBehind();

    /** Whether it needs a copy of a snapshot, and the disk has no room for one. */
    boolean lacksRoomForCopy();
  }

  /**
   * Four seconds, in which the others find a node again after its start or a pause. They are
   * counted in judgements, so that its own pause does not count.
   */
  static final int UNREACHABLE_JUDGEMENTS = 80;

  final int group;
  private final FailureLatch latch;
  private volatile Ailment ailment = Ailment.NONE;
  private volatile boolean needed;
  private volatile List<String> lackingRoom = List.of();
  private volatile long backlogBudgetBytes;
  private volatile long queuedBytes;
  private volatile boolean gainsRoomByCatchingUp;
  private long judgedUnreachable;

  public Participation(int group, FailureLatch latch) {
    this.group = group;
    this.latch = latch;
  }

  /**
   * While it does, the replica is as good as dead to its group: it does not lead, follow, vote or
   * confirm. It forgets nothing by that, so it needs no restart guard to come back.
   */
  public boolean standsAside() {
    return ailment != Ailment.NONE || latch.isTripped();
  }

  /** Empty unless writes are to be refused for want of room. */
  public List<String> votersLackingRoom() {
    return lackingRoom;
  }

  /** 0 until it is known. */
  public long backlogBudgetBytes() {
    return backlogBudgetBytes;
  }

  /** What a copy of a snapshot may still take. A group without a majority is worth some reserve. */
  public long bytesForCopy(Room room) {
    if (gainsRoomByCatchingUp) {
      return stakeOf(room);
    }
    return needed ? Math.max(0, room.freeBytes() - room.reserveBytes() / 4) : room.spareBytes();
  }

  /** What the replica has queued for all databases. */
  public void noteQueued(long bytes) {
    queuedBytes = bytes;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  /** What may be spent in order to get rid of a delivered backlog. */
  private static long stakeOf(Room room) {
    return Math.max(0, room.freeBytes() - room.reserveBytes() / 2);
  }

  /**
   * Only the log tells a replica what has been delivered. It comes back for that each time that the
   * others' queues are half of its own, and leaves again as soon as they are alike.
   */
  private boolean holdsDeliveredBacklog(Verdicts verdicts, Room room) {
    return verdicts.queuedByOthers(group).stream()
        .anyMatch(theirs -> queuedBytes - theirs >= Math.max(theirs, room.reserveBytes() / 8));
  }

  /** One that is back only to drop a backlog is still sick. */
  Ailment ailment() {
    return gainsRoomByCatchingUp ? Ailment.SHORT_OF_DISK : ailment;
  }

  void judge(Verdicts verdicts, List<String> voters, boolean lacksRoomForCopy, Room room) {
    Verdicts.Verdict verdict = verdicts.on(group, voters, ailment());
    gainsRoomByCatchingUp =
        verdict.ailment() == Ailment.SHORT_OF_DISK
            && stakeOf(room) > 0
            && holdsDeliveredBacklog(verdicts, room);
    Ailment found = gainsRoomByCatchingUp ? Ailment.NONE : verdict.ailment();
    judgedUnreachable = verdict.unreachable() ? judgedUnreachable + 1 : 0;
    if (found == Ailment.NONE && judgedUnreachable >= UNREACHABLE_JUDGEMENTS) {
      found = Ailment.UNREACHABLE;
    }
    ailment = found == Ailment.NONE && lacksRoomForCopy ? Ailment.NO_ROOM_FOR_COPY : found;
    needed = verdict.needed();
    lackingRoom = verdict.lackingRoom();
    backlogBudgetBytes = verdict.backlogBudgetBytes();
  }
}
