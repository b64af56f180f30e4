package io.fencepost.node.routing;

import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leader for one request, through an election if need be, with one copy in flight at a
 * time. Everything runs on one loop. {@link Copies} decides what the answers mean.
 */
final class Relay {
  private static final long PATIENCE_MILLIS = 3_000;
  private static final long MAX_PAUSE_MILLIS = 200;

  /** Their pauses give this node the time to learn which way to the leader still works. */
  private static final int TRIES_TO_WITHDRAW = 3;

  /** How long beyond its wait for the lock a leader that seems alive may keep a copy. */
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(10);

  interface Sender {
    CompletableFuture<Response> send(String node, Request copy, Duration timeout);
  }

  /**
   * A copy on its way to a node, which was believed to lead the key's shard.
   *
   * @param hop that node, or the one that passes the copy on to it
   */
  private record Flight(
      Request copy,
      ShardLeader to,
      String hop,
      long sentAtMillis,
      CompletableFuture<Response> answer) {}

  private final Copies copies;
  private final String entity;
  private final long hash;
  private final Directory directory;
  private final Sender sender;
  private final ScheduledExecutorService loop;
  private final long startedNanos = System.nanoTime();
  private final CompletableFuture<Response> result = new CompletableFuture<>();

  private @Nullable Flight flight;
  private ShardLeader hint = ShardLeader.getDefaultInstance();
  private int setbacks;
  private long giveUpAtMillis;

  /** Such a one gets a copy however late it is, since a split may have held the last for long. */
  private boolean hasNewLeader;

  Relay(
      Copies copies,
      String entity,
      Directory directory,
      Sender sender,
      ScheduledExecutorService loop) {
    this.copies = copies;
    this.entity = entity;
    this.hash = KeyHash.of(entity);
    this.directory = directory;
    this.sender = sender;
    this.loop = loop;
  }

  CompletableFuture<Response> start() {
    Runnable watcher = () -> loop.execute(this::abandonIfHopeless);
    directory.watch(watcher);
    result.whenComplete(
        (response, cancelled) -> {
          directory.unwatch(watcher);
          if (cancelled != null) {
            loop.execute(this::abandon);
          }
        });
    send();
    return result;
  }

  private void send() {
    if (result.isDone()) {
      return;
    }
    hasNewLeader = false;
    Optional<ShardLeader> leader = likelyLeader(directory.view());
    Optional<String> hop = leader.map(ShardLeader::getNode).flatMap(directory::firstHopTo);
    if (hop.isEmpty()) {
      tryAgain();
      return;
    }
    ShardLeader to = leader.orElseThrow();
    Request copy = copies.next(setbacks == 0 ? 0 : elapsedMillis());
    if (copy.hasLock()) {
      copy =
          copy.toBuilder().setId(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE)).build();
    }
    CompletableFuture<Response> answer =
        sendThrough(hop.get(), to, copy, ANSWER_TIMEOUT.plusMillis(copies.waitMillis()));
    flight = new Flight(copy, to, hop.get(), elapsedMillis(), answer);
    answer.whenCompleteAsync(this::landed, loop);
  }

  private CompletableFuture<Response> sendThrough(
      String hop, ShardLeader to, Request copy, Duration timeout) {
    boolean isDirect = hop.equals(to.getNode());
    return sender.send(
        hop, isDirect ? copy : copy.toBuilder().setPassOnTo(to.getNode()).build(), timeout);
  }

  /** Never a node that nobody reaches: a write sent there could only end as unknown. */
  private Optional<ShardLeader> likelyLeader(View view) {
    ShardLeader owner = view.newer(hint, hash);
    if (isReachable(owner)) {
      return Optional.of(owner);
    }
    ShardLeader known = view.ownerOf(hash);
    if (!known.getNode().isEmpty()) {
      return Optional.of(known);
    }
    // A child that is not in the charter yet is on its parent's nodes.
    ShardLayout shard = KeyHash.shardOf(directory.charter(), entity);
    List<String> replicas =
        Stream.concat(shard.getReplicasList().stream(), shard.getLearnersList().stream())
            .filter(view.reachable()::contains)
            .toList();
    return replicas.isEmpty()
        ? Optional.empty()
        : Optional.of(known.toBuilder().setNode(replicas.get(setbacks % replicas.size())).build());
  }

  private void landed(@Nullable Response response, @Nullable Throwable failure) {
    // A copy that stood in line for long had found a leader, so this is a new election to wait for.
    long nowMillis = elapsedMillis();
    if (flight != null
        && nowMillis - flight.sentAtMillis > PATIENCE_MILLIS
        && nowMillis < copies.waitMillis()) {
      giveUpAtMillis = nowMillis + PATIENCE_MILLIS;
    }
    Flight ended = flight;
    flight = null;
    if (response != null && response.hasGranted() && ended != null) {
      handOver(response, ended);
      return;
    }
    if (response != null) {
      hint = response.getFailure().getLeader();
      hasNewLeader = ended != null && View.isNewer(hint, ended.to) && isReachable(hint);
      if (View.isNewer(hint, directory.view().ownerOf(hash))) {
        directory.check(hint);
      }
      copies.answered(response).ifPresentOrElse(result::complete, this::tryAgain);
      return;
    }
    if (failure == null || !Peers.wasNeverSent(failure)) {
      copies.lost();
      if (ended != null && ended.copy.hasLock()) {
        withdraw(ended, TRIES_TO_WITHDRAW);
      }
      // A copy that was given up from here may have been kept by a leader that stood still.
      if (ended != null && !ended.answer.isCancelled()) {
        copies.brokeOffAfter(
            nowMillis - ended.sentAtMillis, directory.charter().getDatabasesList());
      }
    }
    hint = ShardLeader.getDefaultInstance();
    tryAgain();
  }

  /** A grant that its caller no longer waits for would hold the others up for its whole lease. */
  private void handOver(Response grant, Flight ended) {
    if (!result.complete(grant)) {
      sendThrough(ended.hop, ended.to, PassedOnLocks.releaseOf(entity, grant), ANSWER_TIMEOUT);
    }
  }

  /** Otherwise the leader may grant a lost copy, which holds up even the copy that follows it. */
  private void withdraw(Flight lost, int triesLeft) {
    Optional<String> hop = directory.firstHopTo(lost.to.getNode());
    if (hop.isEmpty() || triesLeft == 0) {
      return;
    }
    Request cancel = lost.copy.toBuilder().setCancel(Cancel.getDefaultInstance()).build();
    sendThrough(hop.get(), lost.to, cancel, ANSWER_TIMEOUT)
        .whenComplete(
            (answer, failure) -> {
              if (failure != null) {
                loop.schedule(() -> withdraw(lost, triesLeft - 1), 1, TimeUnit.SECONDS);
              }
            });
  }

  private boolean isReachable(ShardLeader leader) {
    return directory.firstHopTo(leader.getNode()).isPresent();
  }

  private void tryAgain() {
    if (setbacks == 0) {
      giveUpAtMillis = elapsedMillis() + PATIENCE_MILLIS;
    } else if (elapsedMillis() >= giveUpAtMillis && !hasNewLeader) {
      result.complete(copies.givenUp());
      return;
    }
    // Random pauses keep a convoy that lost its leader from coming back all at once.
    long longestMillis = Math.min(MAX_PAUSE_MILLIS, 1 + 20L * setbacks++);
    loop.schedule(
        this::send, ThreadLocalRandom.current().nextLong(longestMillis), TimeUnit.MILLISECONDS);
  }

  /** A frozen leader never answers and never hangs up, so its copy has to be given up from here. */
  private void abandonIfHopeless() {
    if (flight == null) {
      return;
    }
    View view = directory.view();
    String node = flight.to.getNode();
    ShardLeader leader = view.ownerOf(hash);
    boolean replaced =
        View.isNewer(leader, flight.to)
            && !leader.getNode().isEmpty()
            && !leader.getNode().equals(node);
    if (replaced || !view.reachable().contains(flight.hop)) {
      abandon();
    }
  }

  private void abandon() {
    if (flight != null) {
      flight.answer.cancel(false);
    }
  }

  private long elapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedNanos);
  }
}
