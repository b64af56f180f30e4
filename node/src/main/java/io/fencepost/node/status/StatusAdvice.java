package io.fencepost.node.status;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.fencepost.core.state.Formats;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** What an operator should know of a status, in sentences that say what to do. */
final class StatusAdvice {
  private static final double BUDGET_WARNING = 0.5;
  private static final double BUDGET_ALARM = 0.9;
  private static final double CAPACITY_WARNING = 0.8;
  private static final int ENTITIES_NAMED = 3;

  /** Longer than one frozen holder can cause under the default lease. */
  private static final long LONG_WAIT_MILLIS = 3_000;

  private static final int RESERVES_WORTH_A_WARNING = 3;

  private static final String TWO_LOST_DISKS =
      "Shards %s wait, because %s have lost their disks or run on earlier copies, and acknowledged updates may have gone with them. Put one of those disks back if you can. If not, start every node and see `fencepost nodes override-guard --help`.";
  private static final String LOST_BESIDE_RESTARTED =
      "Shards %s wait, because the disk of %s was lost while another node had restarted, and nobody can tell whether that one's disk is old. An earlier copy counts as lost. Put the lost disk back if you can. If not, start every node and see `fencepost nodes override-guard --help`. That loses nothing if the others have the disks that they stopped with.";
  private static final String OLD_SOLE_DISK =
      "Shards %s wait, because their only node, %s, runs on an earlier copy of its data folder. Put the right folder back if you can. If not, see `fencepost nodes override-guard --help`. What the copy lacks is then lost.";

  private final List<String> alarms = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private final Set<String> waitingNodes = new TreeSet<>();
  private final boolean hasOneNode;

  StatusAdvice(
      List<ClusterStatus.Node> nodes,
      List<ClusterStatus.Shard> shards,
      ClusterStatus.Placement placement,
      List<ClusterStatus.Database> databases) {
    nodes.forEach(this::checkNode);
    checkShards(shards);
    shards.forEach(this::checkReceipts);
    checkLockQueues(shards);
    hasOneNode = nodes.size() == 1;
    checkLostDisks(nodes, shards, lost -> lost.size() > 1, TWO_LOST_DISKS);
    String oneLost = hasOneNode ? OLD_SOLE_DISK : LOST_BESIDE_RESTARTED;
    checkLostDisks(nodes, shards, lost -> lost.size() == 1, oneLost);
    checkPlacement(placement);
    for (ClusterStatus.Database database : databases) {
      checkState(database);
      checkBudget(database);
      checkRestored(database);
      checkLosses(database);
      checkParked(database);
    }
  }

  List<String> alarms() {
    return alarms;
  }

  List<String> warnings() {
    return warnings;
  }

  private void checkNode(ClusterStatus.Node node) {
    if (node.state().equals("unreachable") && !node.standing().equals("gone")) {
      warnings.add(
          "%s did not answer. Start it, or check the network. If it is lost for good, see `fencepost nodes replace --help`."
              .formatted(node.name()));
    }
    List<String> awaited =
        node.replicas().stream()
            .filter(it -> it.lostDisks().isEmpty())
            .flatMap(it -> it.waitingFor().stream())
            .distinct()
            .sorted()
            .toList();
    if (!awaited.isEmpty()) {
      waitingNodes.add(node.name());
      warnings.add(
          "%s has restarted, and waits to hear from %s before it votes. If that cannot be started, see `fencepost nodes override-guard --help`."
              .formatted(node.name(), String.join(" and ", awaited)));
    }
  }

  void checkUpgrade(int reached, List<ClusterStatus.Node> nodes) {
    int newest =
        nodes.stream().mapToInt(ClusterStatus.Node::format).reduce(Formats.NEWEST, Math::max);
    List<String> old =
        nodes.stream()
            .filter(node -> node.format() < newest && !node.standing().equals("gone"))
            .filter(node -> reached < newest || !node.state().equals("unreachable"))
            .map(ClusterStatus.Node::name)
            .toList();
    if (!old.isEmpty()) {
      warnings.add(
          "An upgrade is unfinished. Upgrade and start %s, so that every node reads format %d. "
              .formatted(String.join(" and ", old), newest));
    }
  }

  void checkOverride(List<String> shutOut) {
    if (!shutOut.isEmpty()) {
      warnings.add(
          "An override is unfinished. Until every shard has served, the others do without %s. If that lasts, start every node that you can, and run `fencepost nodes override-guard` again."
              .formatted(String.join(" and ", shutOut)));
    }
  }

  void checkSeals(NodeReport node) {
    if (node.getPlacement().getSealed()
        || node.getReplicasList().stream().anyMatch(ReplicaReport::getSealed)) {
      alarms.add(
          "An override is unfinished, and has stopped replicas of %s. If the command has ended, start every node that you can, and run `fencepost nodes override-guard` again."
              .formatted(node.getName()));
    }
  }

  void isUnheard(String node) {
    warnings.add(
        "%s runs, but a leader gets no acknowledgements from it. Check that its replication port can be reached, and stop no other node until it is up."
            .formatted(node));
  }

  void fenceIsMissing(String database) {
    alarms.add(
        "The fence table of %1$s is missing or was emptied, so its updates are kept for it. Put the table back if you can. If it is lost, or a backup from before it was restored, pause the database, run `fencepost database create-tables %1$s` and then `fencepost database resync %1$s` (with --only-fence-lost if no data was lost, and otherwise after `fencepost database rewind %1$s`), and resume it."
            .formatted(database));
  }

  void fenceIsForeign(String database) {
    alarms.add(
        "The fence of %s belongs to another database or cluster, so its updates are kept for it. See `fencepost database take-over --help`."
            .formatted(database));
  }

  private static void addOnce(List<String> findings, String finding) {
    if (!findings.contains(finding)) {
      findings.add(0, finding);
    }
  }

  void checkListing(Database database) {
    Database.RestoreStage stage = database.getRestoreStage();
    if (stage == Database.RestoreStage.DRILL) {
      addOnce(warnings, Restored.DRILL.getDetail());
    } else if (stage == Database.RestoreStage.WAITING) {
      addOnce(alarms, Restored.WAITING.getDetail());
    } else if (stage != Database.RestoreStage.RESTORE_STAGE_UNSPECIFIED) {
      warnings.add(
          "%s may be ahead of the backup that the cluster was restored from, so its parts are unknown whenever it cannot be read. Unless it is running now, run `fencepost backup resume`."
              .formatted(database.getName()));
    } else if (database.getOverriddenThrough() > 0) {
      warnings.add(
          "%1$s may hold updates that an override gave up, so its earlier parts are unknown whenever it cannot be read. Unless it is running now, run `fencepost import %1$s`."
              .formatted(database.getName()));
    } else if (database.getImporting()) {
      warnings.add(
          "%1$s is importing, so whenever it is away, entities that have no part for it are served only to callers that allow unknown parts. Unless it is running now, run `fencepost import %1$s`."
              .formatted(database.getName()));
    }
    if (database.getClosed() && HistoryEvents.goTo(database)) {
      warnings.add(
          "%1$s is being removed, so no history of new updates is kept. If that was cut short, run `fencepost database remove %1$s` again."
              .formatted(database.getName()));
    } else if (database.getClosed()) {
      warnings.add(
          "%1$s is being removed, so updates that name it are refused. If that was cut short, run `fencepost database remove %1$s` again, or `fencepost database set %1$s --reopen`."
              .formatted(database.getName()));
    }
  }

  void checkHealth(NodeReport node) {
    long freeMib = node.getDiskFreeBytes() >> 20;
    long reserveMib = node.getDiskReserveBytes() >> 20;
    RecordCapacity records = RecordCapacity.of(node);
    if (!node.getSickness().isEmpty()) {
      alarms.add(
          "%s is sick, and leaves its shards to the others: %s. It returns by itself once it is well. Stop no other node until then."
              .formatted(node.getName(), node.getSickness()));
    } else if (node.getShortOfDisk()) {
      alarms.add(
          "The disk of %s is nearly full, with %d MiB left, and its shards cannot do without it. They refuse writes unless most of their nodes have room. Free or add space, and they go on by themselves."
              .formatted(node.getName(), freeMib));
    } else if (freeMib < RESERVES_WORTH_A_WARNING * reserveMib) {
      warnings.add(
          "The disk of %s has %d MiB left. Below %d MiB it takes no more writes. Free or add space there."
              .formatted(node.getName(), freeMib, reserveMib));
    } else if (records.shareUsed() >= CAPACITY_WARNING) {
      warnings.add(
          "The records of %s take %d MiB, and its disk can hold %d MiB of them, since they need half as much again as they are updated. Beyond that it takes no more writes. Free or add space there, or add nodes while there is room to move shards."
              .formatted(node.getName(), records.liveBytes() >> 20, records.capacityBytes() >> 20));
    }
  }

  private void checkShards(List<ClusterStatus.Shard> shards) {
    List<Integer> leaderless =
        shards.stream().filter(it -> it.leader() == null).map(ClusterStatus.Shard::id).toList();
    if (!leaderless.isEmpty()) {
      alarms.add(
          "No leader answered for shards %s. Without one, their entities can be neither read nor updated, so bring their nodes back. Their updates are not counted here, so the true lag may be higher."
              .formatted(ShardList.of(leaderless)));
    }
  }

  private void checkLockQueues(List<ClusterStatus.Shard> shards) {
    long longestMillis =
        shards.stream().mapToLong(ClusterStatus.Shard::longestWaitMs).max().orElse(0);
    if (longestMillis >= LONG_WAIT_MILLIS) {
      warnings.add(
          "Callers have been waiting for a lock for up to %d s. See who holds it among the busiest entities, and make that application commit or release sooner."
              .formatted(longestMillis / 1_000));
    }
  }

  private void checkPlacement(ClusterStatus.Placement placement) {
    if (placement.leader() == null && !placement.voters().isEmpty()) {
      warnings.add(
          "The placement group has no leader. That stops no shard, but none can move or split until most of %s answer."
              .formatted(String.join(", ", placement.voters())));
    }
  }

  /** A wait that the node's shards share has been told of already. */
  void checkPlacementReplica(String node, ReplicaReport replica) {
    if (replica.getLostDisksCount() == 1 && hasOneNode) {
      warnings.add(
          "The placement group waits, because %s runs on an earlier copy of its data folder. See `fencepost nodes override-guard --help`."
              .formatted(node));
    } else if (replica.getLostDisksCount() == 1) {
      warnings.add(
          "%s takes no part in the placement group, because the disk of %s was lost while another node had restarted. Start them all, and if the group then has no leader, see `fencepost nodes override-guard --help`."
              .formatted(node, replica.getLostDisks(0)));
    } else if (replica.getLostDisksCount() > 1) {
      warnings.add(
          "%s takes no part in the placement group, because %s have lost their disks. Every node has the charter, so start them all, and if the group then has no leader, see `fencepost nodes override-guard --help`."
              .formatted(node, String.join(" and ", replica.getLostDisksList())));
    } else if (replica.getWaitingForCount() > 0 && !waitingNodes.contains(node)) {
      warnings.add(
          "%s waits to hear from %s before it votes in the placement group. If that cannot be started, see `fencepost nodes override-guard --help`."
              .formatted(node, String.join(" and ", replica.getWaitingForList())));
    }
  }

  /** While a shard has a leader, a replica is catching up, and that ends the wait. */
  private void checkLostDisks(
      List<ClusterStatus.Node> nodes,
      List<ClusterStatus.Shard> shards,
      Predicate<List<String>> meant,
      String alarm) {
    Set<String> lostDisks = new TreeSet<>();
    Set<Integer> stopped = new TreeSet<>();
    for (ClusterStatus.Node node : nodes) {
      for (ClusterStatus.Replica replica : node.replicas()) {
        if (meant.test(replica.lostDisks())
            && shards.stream().anyMatch(it -> it.id() == replica.shard() && it.leader() == null)) {
          lostDisks.addAll(replica.lostDisks());
          stopped.add(replica.shard());
        }
      }
    }
    if (!stopped.isEmpty()) {
      alarms.add(alarm.formatted(ShardList.of(stopped), String.join(" and ", lostDisks)));
    }
  }

  private void checkState(ClusterStatus.Database database) {
    if (database.state().equals("down")) {
      warnings.add(
          "%s is down, and its updates are kept for it%s"
              .formatted(
                  database.name(),
                  database.lastError() == null ? "." : ": " + database.lastError()));
    } else if (database.state().equals("paused")) {
      warnings.add(
          "%1$s is paused. Go on with `fencepost database resume %1$s`."
              .formatted(database.name()));
    } else if (database.state().equals("rewinding")) {
      warnings.add(
          "%s is being rewound, and its updates are kept for it meanwhile. %s"
              .formatted(database.name(), requireNonNullElse(database.lastError(), ""))
              .strip());
    } else if (database.lastError() != null) {
      warnings.add(
          "%s lately failed to take some updates, which are kept for it: %s"
              .formatted(database.name(), database.lastError()));
    }
  }

  private void checkBudget(ClusterStatus.Database database) {
    if (database.budgetUsed() >= BUDGET_WARNING) {
      List<String> findings = database.budgetUsed() >= BUDGET_ALARM ? alarms : warnings;
      long percent = Math.round(database.budgetUsed() * 100);
      findings.add(
          database.state().equals("up")
              ? "%s is up, and yet fills %d%% of its disk budget, which is only %d MiB. At 100%%, updates for it are refused. Free or add space on the nodes, or raise backlog_budget_bytes."
                  .formatted(database.name(), percent, database.budgetBytes() >> 20)
              : "The backlog of %s fills %d%% of its disk budget. At 100%%, updates for it are refused. %s, or raise backlog_budget_bytes."
                  .formatted(
                      database.name(),
                      percent,
                      database.state().equals("paused") ? "Resume it" : "Bring it back"));
    }
  }

  private void checkReceipts(ClusterStatus.Shard shard) {
    ClusterStatus.Receipts receipts = shard.receipts();
    if (receipts != null && receipts.shareUsed() >= BUDGET_WARNING) {
      List<String> findings = receipts.shareUsed() >= BUDGET_ALARM ? alarms : warnings;
      boolean keyed = receipts.keyedBytes() >= receipts.unkeyedBytes();
      findings.add(
          "In shard %d, the receipts of patches %s fill %d%% of their disk budget. At 100%%, new ones are refused until old ones expire. Free or add disk space, or raise receipt_budget_bytes."
              .formatted(
                  shard.id(),
                  keyed ? "with an idempotency key" : "that return their parts",
                  Math.round(receipts.shareUsed() * 100)));
    }
  }

  private void checkRestored(ClusterStatus.Database database) {
    if (database.restoreAlarms().stream().anyMatch(it -> it.databaseToken() >= it.token())) {
      alarms.add(
          "%1$s already had the tokens of updates that it was never sent, so those have not taken effect. A retry counts them as delivered. See `fencepost database parked %1$s` first. `fencepost database resync %1$s` gives it the current parts."
              .formatted(database.name()));
    } else if (database.wentBack()) {
      alarms.add(
          "%1$s went back in time: it lacks updates that it once confirmed, as after a restore from a backup. First `fencepost database rewind %1$s` lists those that are still kept, and can send them again. Then `fencepost database verify %1$s` shows what is missing, and `fencepost database resync %1$s` puts it right. Give that --data-went-back, or --only-fence-lost if it has lost none of its data."
              .formatted(database.name()));
    }
  }

  private void checkLosses(ClusterStatus.Database database) {
    if (database.hasLosses()) {
      warnings.add(
          "%1$s will never get some acknowledged updates, and nobody has accepted that yet. Give its department the list from `fencepost database lost %1$s`, and then add --accept."
              .formatted(database.name()));
    }
  }

  private void checkParked(ClusterStatus.Database database) {
    String advice = " See `fencepost database parked %s`.".formatted(database.name());
    if (hasChain(database, ParkedChain.Reason.DATABASE_AHEAD)) {
      alarms.add(
          database.name()
              + " is ahead: it holds tokens that this cluster never committed."
              + advice);
    }
    if (hasChain(database, ParkedChain.Reason.UNADOPTED_ROW)) {
      alarms.add(
          "%1$s holds rows that were never adopted, and updates that would have replaced them are parked. Run `fencepost import %1$s` for the rows that no update has met yet.%2$s"
              .formatted(database.name(), advice));
    }
    if (hasChain(database, ParkedChain.Reason.ROW_CHANGED)) {
      alarms.add(
          "%s holds rows that someone else has changed, such as those of %s, and updates that would have overwritten them are parked.%s"
              .formatted(
                  database.name(), firstNames(database, ParkedChain.Reason.ROW_CHANGED), advice));
    }
    if (hasChain(database, ParkedChain.Reason.UNDECIDED)) {
      alarms.add(
          "%1$s may have taken updates whose tokens its fence has lost, such as those of %2$s. They are parked, so that none takes effect twice. If its data went back too, rewind it first, and `fencepost database resync %1$s --data-went-back` runs the rest. If it has lost no data, give --only-fence-lost instead.%3$s"
              .formatted(
                  database.name(), firstNames(database, ParkedChain.Reason.UNDECIDED), advice));
    }
    if (hasChain(database, ParkedChain.Reason.REJECTED)) {
      warnings.add(
          "%s rejected updates, and their entities are parked, such as %s.%s"
              .formatted(
                  database.name(), firstNames(database, ParkedChain.Reason.REJECTED), advice));
    }
    if (hasChain(database, ParkedChain.Reason.CONFLICT)) {
      warnings.add(
          "A unique or foreign key of %s refuses the updates of some entities, such as %s. They are parked, and go on by themselves once the rows in their way have changed.%s"
              .formatted(
                  database.name(), firstNames(database, ParkedChain.Reason.CONFLICT), advice));
    }
    if (!database.holdingUpdates().isEmpty()) {
      ClusterStatus.HoldingUpdate first = database.holdingUpdates().get(0);
      warnings.add(
          "%1$s cannot take an update of %2$s, which holds back %3$s. They go on once it passes. If it never will, `fencepost database let-by %1$s %2$s` lets the others by.%4$s"
              .formatted(database.name(), first.entity(), first.whatWaits(), advice));
    }
    if (hasChain(database, ParkedChain.Reason.FAILING)) {
      warnings.add(
          "%s keeps failing to take the updates of some entities, such as %s. They are parked, and go on by themselves once it can.%s"
              .formatted(
                  database.name(), firstNames(database, ParkedChain.Reason.FAILING), advice));
    }
  }

  private static String firstNames(ClusterStatus.Database database, ParkedChain.Reason reason) {
    return database.parkedChains().stream()
        .filter(chain -> chain.reason().equals(reason.name()))
        .limit(ENTITIES_NAMED)
        .map(ClusterStatus.ParkedChain::entity)
        .collect(joining(", "));
  }

  private static boolean hasChain(ClusterStatus.Database database, ParkedChain.Reason reason) {
    return database.parkedChains().stream().anyMatch(chain -> chain.reason().equals(reason.name()));
  }
}
