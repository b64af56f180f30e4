package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.node.health.Participation;
import io.fencepost.node.log.Splits;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.Split;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.log.EntryPlace;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One replica of one group's log, as the rest of the node sees it. Any thread may call it, and no
 * call waits for a disk or a peer.
 */
public final class ReplicatedLog {
  /** A majority has confirmed the leader of that term, in a round begun after that time. */
  private record Touch(long term, long askedNanos) {}

  private final ReplicaHost host;
  private volatile Touch touch = new Touch(-1, 0);

  ReplicatedLog(ReplicaHost host) {
    this.host = host;
  }

  ReplicaHost host() {
    return host;
  }

  /**
   * Appends the entry, but only if this replica still leads in that term. Proposals from one thread
   * keep their order. If the entry is committed, every replica's {@link LogListener#committed} gets
   * it. If the engine gives up on it, which leaves its fate unknown, {@link
   * LogListener#stoppedLeading} follows.
   */
  public void propose(long term, byte[] entry) {
    onLoop(() -> host.replica.propose(term, UnsafeByteOperations.unsafeWrap(entry)));
  }

  /**
   * Runs {@code confirmed}, on any thread, once a majority has accepted this replica as the leader
   * of that term in a round begun after this call. No clock takes part. Otherwise {@link
   * LogListener#stoppedLeading} follows.
   */
  public void confirm(long term, Runnable confirmed) {
    if (isInTouch()) {
      onLoop(() -> host.replica.confirm(term, confirmed));
      return;
    }
    Touch asked = new Touch(term, System.nanoTime());
    Runnable touched =
        () -> {
          touch = asked;
          confirmed.run();
        };
    onLoop(() -> host.replica.confirm(term, touched));
  }

  /**
   * Whether it leads, and has its majority. An idle group sends nothing, so its last answer may be
   * old. But a leader steps down once it misses its majority. So one confirmation holds for as long
   * as the loop does not stand still.
   */
  public boolean isInTouch() {
    Touch last = touch;
    return last.term() == host.feed.ledTerm() && host.crew.hasTurnedSince(last.askedNanos());
  }

  /**
   * The state that is built from this log is damaged, or cannot be read. The replica falls silent,
   * and {@link LogListener#closed} follows.
   */
  public void reopen(Throwable why) {
    host.closeFor(new Damage(why, false));
  }

  /** Starts a snapshot unless one is under way. The log is cut once it is done. */
  public void snapshot() {
    host.saver.request();
  }

  /**
   * Takes the next step towards those voters, if this replica leads and none is under way. Call it
   * again and again, at whoever leads, until it is done. The present voters call a move off.
   *
   * @param voters at most one is new. If the leader is left out, the first that can takes over.
   */
  public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
    return new Mover(host).moveTowards(voters);
  }

  /**
   * The voters for a split record that is proposed next, a suspended one among them. Empty unless
   * this replica leads, with no learner and no change under way. A move may still get into the log
   * before the record.
   */
  public Optional<List<Member>> votersForSplit() {
    return new Mover(host).votersForSplit();
  }

  /** The same split on those voters, of whom the suspended ones are so in the child too. */
  public Optional<Split> onOwnVoters(Split split) {
    return votersForSplit()
        .map(
            voters ->
                split.toBuilder()
                    .clearVoters()
                    .clearSuspended()
                    .addAllVoters(voters)
                    .addAllSuspended(report().getSuspendedList())
                    .build());
  }

  /**
   * Whether that entry has exactly the split's members, with no learner and no joint configuration.
   * Every replica says the same. Call it only from {@link LogListener#committed} of that entry.
   */
  public boolean hasMembersAt(long index, Split split) {
    Snapshot replayed = host.replica.replayed();
    checkState(replayed.index() == index, "Entry %s is not the one being replayed.", index);
    return replayed.configuration().members().equals(Splits.membersOf(split));
  }

  /** Where the node's log has those entries, or none unless it has synced them all. */
  public List<EntryPlace> placesOf(long[] indexes) {
    return host.node.disk().placesOf(host.group, indexes);
  }

  /** How many copies of another replica's snapshot it has begun. */
  public long fetches() {
    return host.fetcher.fetches.get();
  }

  /** A later history has a higher id, and its terms begin anew. */
  public long history() {
    return host.history();
  }

  /** Whether the node's health lets this replica take part, and on what terms. */
  public Participation participation() {
    return host.participation;
  }

  /** The leader, as far as this replica knows. Only ever a hint. */
  public Optional<ShardLeader> leader() {
    ReplicaStatus status = host.status();
    return Optional.ofNullable(status.leader())
        .filter(leader -> !host.participation.standsAside() && !host.isStopped())
        .map(
            leader ->
                ShardLeader.newBuilder()
                    .setShard(host.group)
                    .setNode(leader.name())
                    .setTerm(status.term())
                    .build());
  }

  /** Everything but {@code replayed_index} and {@code leading}. */
  public ReplicaReport report() {
    return Reports.of(host);
  }

  /** Proposals and confirmations may be made in the middle of the replica's own calls. */
  private void onLoop(Runnable call) {
    if (!host.crew.loop.inLoop()) {
      host.run(raft -> call.run());
    } else if (!host.isStopped()) {
      call.run();
      host.wakeToTick();
    }
  }
}
