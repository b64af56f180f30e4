package io.fencepost.harness.sim;

import io.fencepost.core.base.Settings;
import io.fencepost.protocol.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All shards, and the databases that they share. It begins with one shard. */
final class Cluster {
  final World world;
  final Settings settings;
  final KeptModel kept;

  /** Null if a model stands in for the production Raft. */
  final @Nullable RealLogs realLogs;

  final List<DatabaseModel> databases = new ArrayList<>();

  /**
   * A child is here from when its split is committed, and has replicas once one has replayed it.
   */
  final List<Group> groups = new ArrayList<>();

  Consumer<Group> whenFounded = child -> {};

  Cluster(World world, Settings settings, List<String> databaseNames, double... clockSpeeds) {
    this(world, false, settings, databaseNames, clockSpeeds);
  }

  Cluster(
      World world,
      boolean onRaft,
      Settings settings,
      List<String> databaseNames,
      double... clockSpeeds) {
    realLogs = onRaft ? new RealLogs(world) : null;
    this.world = world;
    this.settings = settings;
    kept = new KeptModel(world);
    for (String name : databaseNames) {
      databases.add(new DatabaseModel(world, databases.size() + 1, name));
    }
    Group first = new Group(this, new Truth(world, settings, databases), List.of());
    groups.add(first);
    first.start(clockSpeeds);
  }

  DatabaseModel database(String name) {
    for (DatabaseModel database : databases) {
      if (database.name().equals(name)) {
        return database;
      }
    }
    throw new IllegalArgumentException("No database is named " + name);
  }

  /** Those that have owned the entity and have replicas. The last is the latest. */
  List<Group> ownersOf(String entity) {
    long hash = KeyHash.of(entity);
    return groups.stream()
        .filter(group -> !group.nodes.isEmpty() && KeyHash.contains(group.firstRange, hash))
        .toList();
  }

  Group ownerOf(String entity) {
    List<Group> owners = ownersOf(entity);
    return owners.get(owners.size() - 1);
  }
}
