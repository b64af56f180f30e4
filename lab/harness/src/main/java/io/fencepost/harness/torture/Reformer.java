package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.ClusterException;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.Operator;
import io.fencepost.harness.cluster.Operator.Refusal;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.RiggedCluster;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.protocol.NodeStanding;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.Replacement;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.SplitWish;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The operator of a cluster under torture. It makes a plan's reforms one after another, each just
 * before a fault, and sees the last one through after the faults have ended.
 */
final class Reformer {
  private static final int MOST_SPARE_NODES = 3;
  private static final int MOST_NEW_SHARDS = 7;
  private static final double LONGEST_LEAD_SECONDS = 1.5;
  private static final double POLL_SECONDS = 0.3;

  private final Plan plan;
  private final RiggedCluster rigged;
  private final Operator operator;
  private final ChangingCast cast;
  private final Supervisor supervisor;
  private final Timeline timeline;
  private final Findings findings;
  private String lastAnswer = "";
  private int mostShards;

  Reformer(
      Plan plan,
      RiggedCluster rigged,
      ChangingCast cast,
      Supervisor supervisor,
      Timeline timeline,
      Findings findings) {
    this.plan = plan;
    this.rigged = rigged;
    this.operator = rigged.cluster().operator();
    this.cast = cast;
    this.supervisor = supervisor;
    this.timeline = timeline;
    this.findings = findings;
  }

  /** Returns how many reforms it made. */
  int run() throws InterruptedException {
    int made = 0;
    mostShards = Math.max(cast.nodes().size(), shards().size()) + MOST_NEW_SHARDS;
    try {
      while (made < plan.reforms().size() && timeline.reach(0)) {
        make(plan.reforms().get(made++));
      }
    } catch (ClusterException stuck) {
      findings.violation("stuck: " + stuck.getMessage());
    }
    findings.note(
        "%d reforms; %d faults struck during a move or a split"
            .formatted(made, cast.faultsInMidStep()));
    return made;
  }

  private void make(Reform reform) throws InterruptedException {
    Random random = new Random(reform.seed());
    String node = Plan.pick(cast.nodes(), random);
    switch (feasible(reform.kind())) {
      case ADD -> add(random);
      case SPLIT -> split(random);
      case DRAIN_AND_UNDRAIN -> drainAndUndrain(node, random);
      case DRAIN_AND_REMOVE -> drainAndRemove(node, random);
      case REPLACE -> replace(node, random);
      case REPLACE_DEAD -> replaceDead(node);
    }
    timeline.pass(1 + random.nextInt(4));
  }

  private Reform.Kind feasible(Reform.Kind kind) {
    int replicas = Math.max(ClusterSpec.USUAL_REPLICAS, cast.view().getCharter().getReplicas());
    int spare = cast.nodes().size() - replicas;
    return switch (kind) {
      case ADD -> spare < MOST_SPARE_NODES ? kind : Reform.Kind.DRAIN_AND_REMOVE;
      case SPLIT -> shards().size() < mostShards ? kind : Reform.Kind.REPLACE;
      case DRAIN_AND_UNDRAIN, DRAIN_AND_REMOVE -> spare > 0 ? kind : Reform.Kind.ADD;
      case REPLACE, REPLACE_DEAD -> kind;
    };
  }

  private void add(Random random) throws InterruptedException {
    ClusterProcess spare = startSpare();
    awaitNextFault(random);
    join(spare);
  }

  private void split(Random random) throws InterruptedException {
    ShardLayout shard = Plan.pick(shards(), random);
    awaitNextFault(random);
    SplitWish.Builder halves =
        SplitWish.newBuilder().setShard(shard.getId()).setUntil(shard.getRange().getUntil());
    insist("split shard " + shard.getId(), wish().setSplit(halves));
  }

  private void drainAndUndrain(String node, Random random) throws InterruptedException {
    awaitNextFault(random);
    insist("drain " + node, wish().setDrain(node));
    timeline.pass(3 * random.nextDouble());
    insist("undrain " + node, wish().setUndrain(node));
  }

  private void drainAndRemove(String node, Random random) throws InterruptedException {
    awaitNextFault(random);
    insist("drain " + node, wish().setDrain(node));
    supervisor.expectRemoval(node);
    // Asked for from the first moment, since placement must know when it is safe.
    insist("remove " + node, wish().setRemove(node));
    switchOff(node);
  }

  private void replace(String node, Random random) throws InterruptedException {
    ClusterProcess spare = startSpare();
    awaitNextFault(random);
    Replacement.Builder replacement =
        Replacement.newBuilder().setOldName(node).setNewAddress(spare.address());
    supervisor.expectRemoval(node);
    insist("replace " + node + " with " + spare.name(), wish().setReplace(replacement));
    cast.joined(spare.name());
    awaitRemoval(node);
    switchOff(node);
  }

  private void replaceDead(String node) throws InterruptedException {
    ClusterProcess spare = startSpare();
    cast.setTruce(true);
    await(
        () -> "not every node has caught up, or a majority needs " + node,
        () -> cast.canSpare(node));
    switchOff(node);
    join(spare);
    insist("declare " + node + " gone", wish().setDeclareGone(node));
    awaitRemoval(node);
    cast.setTruce(false);
  }

  private ClusterProcess startSpare() {
    ClusterProcess spare = rigged.cluster().roster().prepare(/* zone= */ "");
    rigged.cluster().start(spare.name());
    supervisor.watchAlso(rigged.machine(spare.name()));
    return spare;
  }

  private void join(ClusterProcess spare) throws InterruptedException {
    insist("add " + spare.name(), wish().setAdd(spare.address()));
    cast.joined(spare.name());
  }

  private void switchOff(String node) {
    cast.left(node);
    var unused = rigged.machine(node).kill();
    findings.note(node + " is switched off for good");
  }

  private void awaitRemoval(String node) throws InterruptedException {
    await(
        () -> node + " was not removed",
        () ->
            cast.view().getNodesList().stream().map(NodeStanding::getName).noneMatch(node::equals));
    findings.note(node + " has been removed");
  }

  private void awaitNextFault(Random random) throws InterruptedException {
    double leadSeconds = LONGEST_LEAD_SECONDS * random.nextDouble();
    double nowSeconds = timeline.seconds();
    timeline.reach(
        plan.steps().stream()
            .mapToDouble(step -> step.atSeconds() - leadSeconds)
            .filter(atSeconds -> atSeconds > nowSeconds)
            .min()
            .orElse(nowSeconds));
  }

  /** Faults give placement many reasons to refuse for a while, but none that outlasts them. */
  private void insist(String what, PlacementChange.Builder wish) throws InterruptedException {
    findings.note("wish: " + what);
    await(() -> "could not " + what + ": " + lastAnswer, () -> isGranted(wish));
    findings.note("granted: " + what);
  }

  private boolean isGranted(PlacementChange.Builder wish) {
    try {
      lastAnswer = "placement does not answer";
      var answer = operator.tryChange(wish);
      answer.ifPresent(cast::heard);
      return answer.isPresent();
    } catch (Refusal refusal) {
      lastAnswer = String.valueOf(refusal.getMessage());
      return false;
    }
  }

  /** For as long as there are faults, and then for as long as a cluster may take to recover. */
  private void await(Supplier<String> otherwise, BooleanSupplier goal) throws InterruptedException {
    do {
      if (goal.getAsBoolean()) {
        return;
      }
    } while (timeline.pass(POLL_SECONDS));
    Duration pause = Duration.ofMillis((long) (1000 * POLL_SECONDS));
    if (!Polling.until(Trial.RECOVERY_LIMIT, pause, goal)) {
      throw new ClusterException(otherwise.get() + ". It is " + operator.unrest());
    }
  }

  private List<ShardLayout> shards() {
    return cast.view().getCharter().getShardsList();
  }

  private static PlacementChange.Builder wish() {
    return PlacementChange.newBuilder();
  }
}
