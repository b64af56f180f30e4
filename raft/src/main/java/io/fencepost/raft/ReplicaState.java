package io.fencepost.raft;

import org.jspecify.annotations.Nullable;

/**
 * All that a replica stores besides its entries. It changes seldom, and is stored whole. As a
 * record, it replaces the earlier state, and voids every earlier entry that is not after {@code
 * base} and at most {@code lastIndex}.
 *
 * @param history replicas of different histories never exchange anything
 * @param vote whom it has voted for in that term. A vote for itself also stands for one that it may
 *     have forgotten.
 * @param settled the latest configuration that it knows to be committed. Its log may be behind it.
 * @param loss set from the loss of its data until it holds all that it may have promised
 * @param lostThroughIndex the entries up to it may have been replayed on a disk that is lost. So a
 *     child shard that one of them founds may be a lost one too.
 * @param base the entry before the first that the log holds. It is at most the snapshot's last.
 */
public record ReplicaState(
    long history,
    long term,
    @Nullable NodeId vote,
    Configuration settled,
    Restarts restarts,
    @Nullable Loss loss,
    long lostThroughIndex,
    @Nullable Snapshot snapshot,
    Position base,
    long lastIndex)
    implements LogRecord {

  /**
   * @param recalled a position that bounds what the lost data held, if one is known
   */
  public record Loss(@Nullable Position recalled) {
    public static final Loss UNBOUNDED = new Loss(null);
  }

  /** A replica of which the node has nothing. It cannot know whether it once had. */
  public static ReplicaState empty(long history) {
    return new ReplicaState(
        history,
        0,
        null,
        Configuration.NONE,
        Restarts.NONE,
        Loss.UNBOUNDED,
        0,
        null,
        Position.NONE,
        0);
  }

  /**
   * A founder of a new cluster, of a child shard, or of the new history that an override or a
   * restore begins. Every founder is given the same {@code first}.
   *
   * @param holdsIt whether this node has that snapshot's files. At least one voter must, and the
   *     others fetch it from the first leader.
   */
  public static ReplicaState founder(long history, Snapshot first, boolean holdsIt) {
    Position base = holdsIt ? first.last() : Position.NONE;
    return new ReplicaState(
        history,
        first.last().term(),
        null,
        first.configuration(),
        Restarts.NONE,
        null,
        first.index(),
        holdsIt ? first : null,
        base,
        base.index());
  }

  /** This state on a disk that the note shows to be an old copy. */
  ReplicaState behind(Note note) {
    return withVote(Math.max(term, note.term()), null)
        .withLoss(note.sound() ? new Loss(note.last()) : Loss.UNBOUNDED);
  }

  /**
   * This state, once its data has turned out to be damaged.
   *
   * @param last where its log ended, if that is known
   */
  public ReplicaState damaged(@Nullable Position last) {
    return withSnapshot(null, Position.NONE)
        .withLastIndex(0)
        .withLoss(loss != null ? loss : new Loss(last));
  }

  public ReplicaState withLoss(@Nullable Loss next) {
    return new ReplicaState(
        history, term, vote, settled, restarts, next, lostThroughIndex, snapshot, base, lastIndex);
  }

  public ReplicaState withLastIndex(long next) {
    return new ReplicaState(
        history, term, vote, settled, restarts, loss, lostThroughIndex, snapshot, base, next);
  }

  ReplicaState withVote(long nextTerm, @Nullable NodeId next) {
    return new ReplicaState(
        history,
        nextTerm,
        next,
        settled,
        restarts,
        loss,
        lostThroughIndex,
        snapshot,
        base,
        lastIndex);
  }

  ReplicaState withLostThrough(long next) {
    return new ReplicaState(
        history, term, vote, settled, restarts, loss, next, snapshot, base, lastIndex);
  }

  ReplicaState withSettled(Configuration next) {
    return new ReplicaState(
        history, term, vote, next, restarts, loss, lostThroughIndex, snapshot, base, lastIndex);
  }

  ReplicaState withRestarts(Restarts next) {
    return new ReplicaState(
        history, term, vote, settled, next, loss, lostThroughIndex, snapshot, base, lastIndex);
  }

  ReplicaState withSnapshot(@Nullable Snapshot next, Position nextBase) {
    return new ReplicaState(
        history, term, vote, settled, restarts, loss, lostThroughIndex, next, nextBase, lastIndex);
  }
}
