package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.raft.Message.Accepted;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.Rejected;
import org.jspecify.annotations.Nullable;

/** Takes a leader's entries and snapshots. Its caller has checked the leader's term. */
final class Follower {
  private final Store store;
  private final Guard guard;
  private boolean fetching;

  /** Whose offer is to be answered once the fetch has ended. */
  private @Nullable NodeId offerer;

  private @Nullable Offer offer;

  Follower(Store store, Guard guard) {
    this.store = store;
    this.guard = guard;
  }

  void take(NodeId leader, Append append) {
    Position previous = append.previous();
    if (!has(previous)) {
      Position hint = store.log.lastThatMayMatch(previous);
      store.send(leader, new Rejected(store.term(), append.attempt(), hint));
      return;
    }
    for (Entry entry : append.entries()) {
      // A late message must not cut off what came after it.
      if (!has(entry.position())) {
        store.append(entry);
      }
    }
    long matchIndex = previous.index() + append.entries().size();
    store.commitTo(Math.min(append.commitIndex(), matchIndex));
    accept(leader, append, matchIndex);
  }

  void take(NodeId leader, Offer offered) {
    Snapshot snapshot = offered.snapshot();
    if (has(snapshot.last())) {
      store.commitTo(snapshot.index());
      accept(leader, offered, snapshot.index());
      return;
    }
    offerer = leader;
    offer = offered;
    if (!fetching) {
      fetching = true;
      store.host.fetch(leader, snapshot);
    }
  }

  /**
   * @param snapshot null if the fetch failed or is of no use now. The leader will offer again.
   */
  void fetchEnded(@Nullable Snapshot snapshot) {
    checkState(fetching, "no snapshot was being fetched");
    fetching = false;
    if (snapshot == null || has(snapshot.last())) {
      return;
    }
    store.install(snapshot);
    guard.noticeProgress();
    if (offerer != null && offer != null && offer.term() == store.term()) {
      accept(offerer, offer, snapshot.index());
    }
  }

  /** Every rightful leader holds what is committed, also where this log no longer does. */
  private boolean has(Position position) {
    Position base = store.log.base();
    if ((position.index() < base.index() && position.term() <= base.term())
        || store.log.holds(position)) {
      return true;
    }
    if (position.index() <= store.commitIndex()) {
      throw new Contradiction(position, store.log.last());
    }
    return false;
  }

  private void accept(NodeId leader, Message.Replication request, long matchIndex) {
    guard.noticeProgress();
    long commitIndex = store.commitIndex();
    store.sendOnceSynced(
        leader,
        new Accepted(
            store.term(),
            request.attempt(),
            Math.max(matchIndex, commitIndex),
            commitIndex,
            guard.isSound()));
  }
}
