package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.node.health.Participation;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.node.log.Splits;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.Split;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One replica, as the rest of the node sees it. Any thread may call it. */
final class HostedLog implements ReplicatedLog {
  /** A majority has confirmed the leader of that term, in a round begun after that time. */
  private record Touch(long term, long askedNanos) {}

  private final ReplicaHost host;
  private volatile Touch touch = new Touch(-1, 0);

  HostedLog(ReplicaHost host) {
    this.host = host;
  }

  ReplicaHost host() {
    return host;
  }

  @Override
  public void propose(long term, byte[] entry) {
    onLoop(() -> host.replica.propose(term, UnsafeByteOperations.unsafeWrap(entry)));
  }

  @Override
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
   * An idle group sends nothing, so its last answer may be old. But a leader steps down once it
   * misses its majority. So one confirmation holds for as long as the loop does not stand still.
   */
  @Override
  public boolean isInTouch() {
    Touch last = touch;
    return last.term() == host.feed.ledTerm() && host.crew.hasTurnedSince(last.askedNanos());
  }

  @Override
  public void reopen(Throwable why) {
    host.closeFor(new Damage(why, false));
  }

  @Override
  public void snapshot() {
    host.saver.request();
  }

  @Override
  public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
    return new Mover(host).moveTowards(voters);
  }

  @Override
  public Optional<List<Member>> votersForSplit() {
    return new Mover(host).votersForSplit();
  }

  @Override
  public boolean hasMembersAt(long index, Split split) {
    Snapshot replayed = host.replica.replayed();
    checkState(replayed.index() == index, "Entry %s is not the one being replayed.", index);
    return replayed.configuration().members().equals(Splits.membersOf(split));
  }

  @Override
  public long history() {
    return host.history();
  }

  @Override
  public Participation participation() {
    return host.participation;
  }

  @Override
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

  @Override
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
