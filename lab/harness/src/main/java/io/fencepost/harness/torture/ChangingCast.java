package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.ShardLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * The cast of a cluster whose nodes come and go. It aims most faults at the moves and splits under
 * way.
 *
 * <p>A replica that restarts waits for all the others of its group, by design also for one that is
 * dead for good. So from just before such a death until that node has been replaced there is a
 * <em>truce</em>, in which the faults that would end another node freeze or isolate it instead.
 */
final class ChangingCast implements Cast {
  private static final double POLL_SECONDS = 0.2;

  private final LocalCluster cluster;
  private final List<String> members = new CopyOnWriteArrayList<>();
  private final Timeline watching = new Timeline(System.nanoTime());
  private volatile PlacementView view;
  private boolean truce;
  private int nodeEndingFaults;
  private int faultsInMidStep;

  ChangingCast(LocalCluster cluster) {
    this.cluster = cluster;
    cluster.nodes().forEach(node -> members.add(node.name()));
    this.view = cluster.operator().describe();
    watching.run("placement-watch", this::watch);
  }

  @Override
  public List<String> nodes() {
    return List.copyOf(members);
  }

  /** The latest that placement has said. */
  PlacementView view() {
    return view;
  }

  synchronized void heard(PlacementView other) {
    if (other.getCharter().getVersion() >= view.getCharter().getVersion()) {
      view = other;
    }
  }

  void joined(String node) {
    members.add(node);
  }

  void left(String node) {
    members.remove(node);
  }

  @Override
  public synchronized Step aim(Step planned) {
    Random random = new Random(~planned.seed());
    Mischief mischief = planned.mischief();
    if (truce && mischief.endsANode()) {
      mischief = random.nextBoolean() ? Mischief.PAUSE : Mischief.ISOLATE;
    }
    nodeEndingFaults += mischief.endsANode() ? 1 : 0;
    faultsInMidStep += view.getStepsCount() > 0 ? 1 : 0;
    if (mischief.victim != Mischief.Victim.NODE && mischief.victim != Mischief.Victim.DISK) {
      return planned;
    }
    List<String> choices = new ArrayList<>(choicesFor(mischief, random));
    String victim = choices.remove(random.nextInt(choices.size()));
    String peer = Plan.pick(choices, random);
    return new Step(
        planned.atSeconds(), planned.forSeconds(), mischief, victim, peer, planned.seed());
  }

  @Override
  public synchronized void over(Step aimed) {
    nodeEndingFaults -= aimed.mischief().endsANode() ? 1 : 0;
  }

  synchronized void setTruce(boolean truce) {
    this.truce = truce;
  }

  /** In a truce, whether earlier faults have been overcome, and no majority needs the node. */
  boolean canSpare(String doomed) {
    synchronized (this) {
      if (nodeEndingFaults > 0) {
        return false;
      }
    }
    return members.stream().allMatch(this::hasCaughtUp)
        && members.stream()
            .allMatch(node -> Replicas.of(cluster, node).haveMajoritiesWithout(doomed));
  }

  synchronized int faultsInMidStep() {
    return faultsInMidStep;
  }

  /** The charter may not yet name a new shard, so the other replicas are asked as well. */
  @Override
  public boolean hasCaughtUp(String node) {
    Set<Integer> owed = new HashSet<>();
    groups(view.getCharter())
        .filter(group -> group.getReplicasList().contains(node))
        .forEach(group -> owed.add(group.getId()));
    members.forEach(other -> owed.addAll(Replicas.of(cluster, other).groupsNaming(node)));
    return !members.contains(node) || Replicas.of(cluster, node).haveCaughtUpWith(owed);
  }

  @Override
  public List<String> unrest() {
    List<String> unrest = cluster.operator().unrest();
    return unrest.isEmpty() && !members.stream().allMatch(this::hasCaughtUp)
        ? List.of("not every replica has caught up")
        : unrest;
  }

  /** At least two members. */
  private List<String> choicesFor(Mischief mischief, Random random) {
    Stream<String> wanted = Stream.of();
    if (mischief == Mischief.KILL_PLACEMENT || mischief == Mischief.PAUSE_PLACEMENT) {
      wanted = view.getCharter().getPlacement().getReplicasList().stream();
    } else if (view.getStepsCount() > 0 && random.nextInt(4) > 0) {
      wanted = nodesOf(Plan.pick(view.getStepsList(), random));
    }
    List<String> choices = wanted.filter(members::contains).distinct().toList();
    return choices.size() < 2 ? nodes() : choices;
  }

  private Stream<String> nodesOf(PlacementStep step) {
    return Stream.concat(
        Stream.of(step.getMove().getFrom(), step.getMove().getTo()),
        groups(view.getCharter())
            .filter(group -> group.getId() == step.getShard())
            .flatMap(group -> group.getReplicasList().stream()));
  }

  private static Stream<ShardLayout> groups(Charter charter) {
    return Stream.concat(charter.getShardsList().stream(), Stream.of(charter.getPlacement()));
  }

  private PlacementView watch() throws InterruptedException {
    while (watching.pass(POLL_SECONDS)) {
      cluster.operator().tryDescribe().ifPresent(this::heard);
    }
    return view;
  }

  @Override
  public void close() {
    watching.finish();
  }
}
