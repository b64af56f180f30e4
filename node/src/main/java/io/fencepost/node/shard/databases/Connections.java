package io.fencepost.node.shard.databases;

import io.fencepost.node.shard.Gathering;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** This node's way to each database, which all its shards share. Any thread may call it. */
public final class Connections implements AutoCloseable {
  /** A change of anything else keeps the connections. */
  private record Way(
      int database, String address, JdbcOptions options, List<String> adopting, boolean held) {
    static Way to(Database database) {
      return new Way(
          database.getId(),
          database.getAddress(),
          database.getJdbc(),
          database.getAdoptingColumnsList(),
          DatabaseSpec.awaitsResuming(database));
    }
  }

  private final Map<Way, Target> targets = new ConcurrentHashMap<>();
  private final ConnectionPolicy policy;
  private final Function<Database, FenceOwner> owners;
  private final Executor closing;
  private final Gathering gathering;

  /**
   * @param closing may have to wait for a database that hangs
   */
  public Connections(
      ConnectionPolicy policy,
      Function<Database, FenceOwner> owners,
      Executor closing,
      Gathering gathering) {
    this.gathering = gathering;
    this.owners = owners;
    this.policy = policy;
    this.closing = closing;
  }

  public Target to(Database database) {
    return targets.computeIfAbsent(
        Way.to(database), way -> policy.connect(database, owners.apply(database), gathering));
  }

  public boolean has(Database database) {
    return targets.containsKey(Way.to(database));
  }

  /** Adds to each queue why its database is ordered, as this node last found it. */
  public ReplicaReport withOrders(ReplicaReport report) {
    if (!report.hasLeading()) {
      return report;
    }
    Map<Integer, String> reasons = new HashMap<>();
    targets.forEach((way, target) -> reasons.put(way.database(), target.whyOrdered()));
    ReplicaReport.Builder amended = report.toBuilder();
    amended
        .getLeadingBuilder()
        .getQueuesBuilderList()
        .forEach(it -> it.setOrderedBecause(reasons.getOrDefault(it.getDatabaseId(), "")));
    return amended.build();
  }

  /** A call that is caught by this fails as in an outage, and the next one connects anew. */
  public void keepOnly(Stream<Database> databases) {
    Set<Way> kept = databases.map(Way::to).collect(Collectors.toSet());
    targets.forEach(
        (way, target) -> {
          if (!kept.contains(way) && targets.remove(way, target)) {
            closing.execute(target::close);
          }
        });
  }

  @Override
  public void close() {
    targets.values().forEach(Target::close);
  }
}
