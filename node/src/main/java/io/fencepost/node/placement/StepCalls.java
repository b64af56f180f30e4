package io.fencepost.node.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.node.engine.ReplicatedLog;
import io.fencepost.node.routing.Peers;
import io.fencepost.node.routing.Router;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.MoveStep;
import io.fencepost.protocol.NodeHealth;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Voters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Asks a group's leader, once, to get on with a step. The driver's thread calls it. */
final class StepCalls {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A short silence is not worth the copy that a learner has made so far. */
  private static final Duration LEARNER_SILENCE = Duration.ofSeconds(5);

  /**
   * @param result present if the step is complete: how to record that
   * @param waiting otherwise, what for
   */
  record Outcome(Optional<UnaryOperator<Charter>> result, String waiting) {
    static Outcome waiting(String what) {
      return new Outcome(Optional.empty(), what);
    }

    static Outcome of(boolean done, ReshapeResponse response, UnaryOperator<Charter> result) {
      return new Outcome(done ? Optional.of(result) : Optional.empty(), response.getWaiting());
    }
  }

  /** The leader of the step's group. */
  private interface Leader {
    CompletableFuture<ReplicaReport> report();

    CompletableFuture<ReshapeResponse> moveTowards(List<String> voters);
  }

  private final Router router;
  private final Peers peers;
  private final Map<String, Long> silentSinceNanos = new HashMap<>();
  private final Map<String, Long> refusedBytes = new ConcurrentHashMap<>();

  StepCalls(Router router, Peers peers) {
    this.router = router;
    this.peers = peers;
  }

  /** The future never fails, and completes within a few timeouts. */
  CompletableFuture<Outcome> attempt(Charter charter, PlacementStep step, ReplicatedLog own) {
    if (step.getShard() == Placement.GROUP) {
      return move(charter, step, new OwnGroup(own), silenceOf(step.getMove()))
          .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(failure -> Outcome.waiting("the placement group's leader"));
    }
    return attemptInShard(charter, step);
  }

  CompletableFuture<Outcome> attemptInShard(Charter charter, PlacementStep step) {
    Optional<Duration> silence = silenceOf(step.getMove());
    Optional<Member> node =
        router.leaderOf(step.getShard()).flatMap(name -> Layouts.member(charter, name));
    if (node.isEmpty()) {
      return completedFuture(Outcome.waiting("a leader of shard " + step.getShard()));
    }
    ShardLeader leader = new ShardLeader(node.get().getAddress(), charter, step.getShard());
    // The charter goes first. The leader then refuses every call that an earlier one asked for,
    // and a step that takes effect is never known to the placement group alone.
    return peers
        .call(leader.address, AdminGrpc.getShareMethod(), charter, TIMEOUT)
        .thenCompose(
            shared ->
                step.hasSplit() ? split(step, leader) : moveIfRoom(charter, step, leader, silence))
        .exceptionally(failure -> Outcome.waiting("an answer from " + node.get().getName()));
  }

  /** For how long the move's destination has been silent or sick. Empty if it is neither. */
  private Optional<Duration> silenceOf(MoveStep move) {
    silentSinceNanos.keySet().removeIf(this::takesPart);
    if (move.getTo().isEmpty() || takesPart(move.getTo())) {
      return Optional.empty();
    }
    long nowNanos = System.nanoTime();
    long sinceNanos = silentSinceNanos.computeIfAbsent(move.getTo(), first -> nowNanos);
    return Optional.of(Duration.ofNanos(nowNanos - sinceNanos));
  }

  private boolean takesPart(String node) {
    NodeHealth health = router.healthOf(node);
    return router.reaches(node) && !health.getDiskFailed() && health.getAsideCount() == 0;
  }

  /** A copy that its destination has no room for is not begun. The step waits, and says why. */
  private CompletableFuture<Outcome> moveIfRoom(
      Charter charter, PlacementStep step, Leader leader, Optional<Duration> silence) {
    String to = step.getMove().getTo();
    NodeHealth health = router.healthOf(to);
    if (step.getMove().getCalledOff() || !health.hasSpareBytes()) {
      return move(charter, step, leader, silence);
    }
    return leader
        .report()
        .thenCompose(
            report ->
                seatsIn(report).contains(to)
                        || report.getLearnersList().contains(to)
                        || report.getSnapshotBytes() < health.getSpareBytes()
                    ? move(charter, step, leader, silence)
                    : completedFuture(awaitRoom(to, report.getSnapshotBytes())));
  }

  private Outcome awaitRoom(String node, long bytes) {
    refusedBytes.put(node, bytes);
    return Outcome.waiting(
        "%s to have room for %d MiB besides its reserve".formatted(node, 1 + (bytes >> 20)));
  }

  /**
   * Whether it is short of disk, or still too full for the last copy that it could not take. Any
   * thread may ask.
   */
  boolean lacksRoom(String node) {
    NodeHealth health = router.healthOf(node);
    return health.getShortOfDisk()
        || (health.hasSpareBytes()
            && health.getSpareBytes() <= refusedBytes.getOrDefault(node, 0L));
  }

  private static List<String> seatsIn(ReplicaReport report) {
    return Stream.concat(report.getVotersList().stream(), report.getSuspendedList().stream())
        .distinct()
        .toList();
  }

  private static CompletableFuture<Outcome> split(PlacementStep step, ShardLeader leader) {
    Split.Builder split =
        Split.newBuilder().setChild(step.getSplit().getChild()).setAt(step.getSplit().getAt());
    return leader
        .reshape(request -> request.setSplit(split))
        .thenCompose(
            response ->
                (response.getDone() ? completedFuture(true) : makeWayFor(step, leader))
                    .thenApply(
                        done -> Outcome.of(done, response, now -> Steps.finishSplit(now, step))));
  }

  /**
   * Says whether a split that is not done is to be recorded all the same. Its child may wait for a
   * gone node for good, and the parent's repair must not wait with it.
   */
  private static CompletableFuture<Boolean> makeWayFor(PlacementStep step, ShardLeader leader) {
    return leader
        .report()
        .thenCompose(
            report ->
                report.getRange().getUntil() == step.getSplit().getAt()
                    ? completedFuture(Layouts.lacksReplica(leader.charter, step.getShard()))
                    // A late call of an earlier move may have added a learner, which bars a split.
                    : letLearnerGo(leader, any -> true).thenApply(any -> false));
  }

  private static CompletableFuture<?> letLearnerGo(Leader leader, Predicate<String> unwanted) {
    return leader
        .report()
        .thenCompose(
            report ->
                Layouts.except(report.getLearnersList(), seatsIn(report)::contains).stream()
                        .anyMatch(unwanted)
                    ? leader.moveTowards(seatsIn(report))
                    : completedFuture(ReshapeResponse.getDefaultInstance()));
  }

  private static CompletableFuture<Outcome> move(
      Charter charter, PlacementStep step, Leader leader, Optional<Duration> silence) {
    if (step.getMove().getCalledOff()) {
      return leader.report().thenCompose(report -> callOff(charter, step, leader, report));
    } else if (silence.isPresent()) {
      return awaitDestination(step.getMove().getTo(), leader, silence.get());
    }
    List<String> voters =
        Steps.replicasAfter(
            Layouts.group(charter, step.getShard()).getReplicasList(), step.getMove());
    // Snapshots release restarts from those who left, so a mere addition waits for none. If a voter
    // died meanwhile, it could not be declared gone: the charter would still show it as needed.
    boolean nobodyLeaves = step.getMove().getFrom().isEmpty();
    return leader
        .moveTowards(voters)
        .thenApply(
            it ->
                Outcome.of(
                    it.getDone() || (nobodyLeaves && it.getVotersInPlace()),
                    it,
                    now -> Steps.finishMove(now, step, voters)));
  }

  /**
   * A voter that restarts must hear from every learner. So a silent node is not made one, and does
   * not stay one for long. The step stays, and begins afresh when the node is back.
   */
  private static CompletableFuture<Outcome> awaitDestination(
      String node, Leader leader, Duration silence) {
    Outcome waiting = Outcome.waiting(node + " to answer, or to be declared gone");
    if (silence.compareTo(LEARNER_SILENCE) < 0) {
      return completedFuture(waiting);
    }
    return letLearnerGo(leader, node::equals).thenApply(any -> waiting);
  }

  /** The move may have taken effect already, so the group keeps whichever voters it has. */
  private static CompletableFuture<Outcome> callOff(
      Charter charter, PlacementStep step, Leader leader, ReplicaReport report) {
    MoveStep move = step.getMove();
    List<String> present = seatsIn(report);
    if (report.getRole() != ReplicaReport.Role.LEADER) {
      return completedFuture(Outcome.waiting("a leader of " + Layouts.nameOf(step.getShard())));
    }
    boolean halfway = present.contains(move.getFrom()) && present.contains(move.getTo());
    List<String> voters =
        new ArrayList<>(Layouts.group(charter, step.getShard()).getReplicasList());
    if (!halfway) {
      voters.add(move.getTo());
    }
    voters.retainAll(present);
    // A voter that is gone takes no snapshot. The next step drops it, and waits for the others'.
    boolean asFarAsItGets =
        !halfway
            && present.containsAll(report.getLearnersList())
            && voters.stream().anyMatch(it -> Layouts.isGone(charter, it));
    return leader
        .moveTowards(voters)
        .thenApply(
            it ->
                Outcome.of(
                    it.getDone() || asFarAsItGets, it, now -> Steps.finishMove(now, step, voters)));
  }

  private record OwnGroup(ReplicatedLog log) implements Leader {
    @Override
    public CompletableFuture<ReplicaReport> report() {
      return completedFuture(log.report());
    }

    @Override
    public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
      return log.moveTowards(voters);
    }
  }

  private final class ShardLeader implements Leader {
    private final String address;
    private final Charter charter;
    private final int shard;

    ShardLeader(String address, Charter charter, int shard) {
      this.address = address;
      this.charter = charter;
      this.shard = shard;
    }

    @Override
    public CompletableFuture<ReplicaReport> report() {
      return peers
          .call(address, AdminGrpc.getReportMethod(), ReportRequest.getDefaultInstance(), TIMEOUT)
          .thenApply(
              node ->
                  node.getReplicasList().stream()
                      .filter(replica -> replica.getShard() == shard)
                      .findAny()
                      .orElseThrow());
    }

    @Override
    public CompletableFuture<ReshapeResponse> moveTowards(List<String> voters) {
      return reshape(request -> request.setVoters(Voters.newBuilder().addAllNodes(voters)));
    }

    CompletableFuture<ReshapeResponse> reshape(UnaryOperator<ReshapeRequest.Builder> goal) {
      ReshapeRequest.Builder request =
          ReshapeRequest.newBuilder().setShard(shard).setCharterVersion(charter.getVersion());
      return peers.call(
          address, AdminGrpc.getReshapeMethod(), goal.apply(request).build(), TIMEOUT);
    }
  }
}
