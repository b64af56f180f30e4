package io.fencepost.node.health;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.fencepost.protocol.QueuedBytes;
import java.util.List;
import java.util.Map;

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
  private volatile QueuedBytes queuedBytes = QueuedBytes.getDefaultInstance();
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

  /** What the replica has queued, by the id of each database. */
  public void noteQueued(Map<Integer, Long> bytes) {
    queuedBytes =
        QueuedBytes.newBuilder().putAllByDatabase(Maps.filterValues(bytes, it -> it > 0)).build();
  }

  QueuedBytes queuedBytes() {
    return queuedBytes;
  }

  /** What may be spent in order to get rid of a delivered backlog. */
  private static long stakeOf(Room room) {
    return Math.max(0, room.freeBytes() - room.reserveBytes() / 2);
  }

  /**
   * Only the log tells a replica what has been delivered. It comes back for that each time that it
   * would gain an eighth of its reserve, and leaves again as soon as the queues are alike.
   */
  private boolean holdsDeliveredBacklog(Verdicts verdicts, Room room) {
    Map<Integer, Long> own = queuedBytes.getByDatabaseMap();
    return verdicts
        .queuedByOthers(group)
        .map(
            theirs ->
                Sets.union(own.keySet(), theirs.keySet()).stream()
                    .mapToLong(
                        id -> gainOf(own.getOrDefault(id, 0L), theirs.getOrDefault(id, 0L), room))
                    .sum())
        .filter(gain -> gain >= room.reserveBytes() / 8)
        .isPresent();
  }

  /**
   * Each database's backlog is compacted by itself, which takes room for what is left of it. So a
   * large one counts only once it has halved. One that has grown is a loss.
   */
  private static long gainOf(long ownBytes, long theirBytes, Room room) {
    long delivered = ownBytes - theirBytes;
    boolean counts = theirBytes <= Math.max(delivered, room.freeBytes() / 2);
    return counts ? delivered : Math.min(0, delivered);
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
