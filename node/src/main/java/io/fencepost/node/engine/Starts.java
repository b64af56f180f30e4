package io.fencepost.node.engine;

import com.google.common.base.Stopwatch;
import io.fencepost.node.backup.Seeds;
import io.fencepost.node.base.BadSectors;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.disk.Found;
import io.fencepost.node.log.SoleReplica;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what a replica begins with when its owner opens it: a new cluster's blank state or seed,
 * what the disk holds, or nothing. Any thread but a loop may call it.
 */
final class Starts {
  /** Where the first snapshot of every group ends. */
  static final Position ORIGIN = new Position(1, 1);

  private static final Logger LOG = LoggerFactory.getLogger(Starts.class);

  private final Services node;
  private final Hosts hosts;
  private final Seeds seeds;

  /** What the disk holds of the groups that have no host. */
  private final Map<Integer, Found> found;

  private final Set<Integer> reopened = ConcurrentHashMap.newKeySet();

  Starts(Services node, Hosts hosts, Seeds seeds) {
    this.seeds = seeds;
    this.node = node;
    this.hosts = hosts;
    found = new ConcurrentHashMap<>(node.disk().found());
  }

  /** A tombstone answers whether or not its group has an owner here. */
  void hostTombstones() {
    found.forEach(
        (group, it) -> {
          if (it.stored().isTombstoneOf(node.self())) {
            hosts.open(group, it.stored(), it.start(), null).files.discardBefore(Long.MAX_VALUE);
          }
        });
  }

  boolean knows(int group) {
    return hosts.get(group) != null || found.containsKey(group);
  }

  /** What can be used of the replica on the disk, for a group that has no host. */
  Optional<StoredReplica> unopened(int group) {
    return Optional.ofNullable(found.get(group))
        .map(
            own ->
                own.damage() != null || Damage.isMarkedIn(node.disk().folderOf(group))
                    ? own.stored().damaged()
                    : own.stored());
  }

  boolean holdsReplica(int group) {
    ReplicaHost host = hosts.get(group);
    return host == null ? found.containsKey(group) : !host.isTombstone();
  }

  /**
   * Leaves the group as a start finds it, if its replica has stopped at damage, and says whether it
   * had. The replica has forgotten nothing, so if it was sound it needs no guard.
   */
  boolean closeIfDamaged(int group) {
    ReplicaHost host = hosts.get(group);
    Damage damage = host == null ? null : host.damage().orElse(null);
    if (host == null || damage == null) {
      return false;
    }
    LOG.error("Shard {} has met a file that is damaged, and opens anew", group, damage.cause());
    StoredReplica stored = host.halt();
    Start start = host.inspect(RaftReplica::status).sound() ? Start.TRUSTED : Start.GUARDED;
    Optional.ofNullable(host.feed.listener()).ifPresent(LogListener::closed);
    host.files.awaitEnd();
    reopened.add(group);
    found.put(
        group, new Found(stored, start, damage.condemns() ? damage.cause().getMessage() : null));
    hosts.forget(host);
    return true;
  }

  ReplicaHost open(ShardLayout layout, boolean founding, LogListener listener) throws IOException {
    int group = layout.getId();
    ReplicaHost host = hosts.get(group);
    if (host != null) {
      host.attach(listener);
      return host;
    }
    boolean alone = layout.getReplicasList().equals(List.of(node.self().name()));
    Found own = found.get(group);
    if (own != null) {
      return resume(group, own, alone, listener);
    } else if (founding) {
      return found(layout, listener);
    } else if (alone) {
      throw SoleReplica.empty();
    }
    node.snapshots().setAside(group);
    StoredReplica empty = StoredReplica.of(ReplicaState.empty(historyOf(group)));
    return hosts.open(group, empty, Start.GUARDED, listener);
  }

  /**
   * It is guarded, since the disk may be a copy from before the cluster was founded. The stamp will
   * say that it was, so the replica must be durable first.
   */
  private ReplicaHost found(ShardLayout layout, LogListener listener) throws IOException {
    int group = layout.getId();
    long history = historyOf(group);
    Snapshot first = Snapshot.founding(ORIGIN, Members.of(Services.ids(layout.getReplicasList())));
    Path draft = node.snapshots().draft(group);
    Charter charter = node.charter().get();
    boolean isRestored = charter.getRestoredFrom() != 0 && group != Charters.PLACEMENT_GROUP;
    if (isRestored) {
      seeds.plant(charter, group, draft);
    }
    node.snapshots().keep(group, history, first.index(), draft);
    if (isRestored) {
      Services.outcomeOf(ReplicaFiles.load(node.snapshots(), group, history, first, listener));
    }
    StoredReplica founder = StoredReplica.of(ReplicaState.founder(history, first, true));
    ReplicaHost host = hosts.open(group, founder, Start.GUARDED, listener);
    host.run(raft -> raft.marked(Position.NONE));
    host.awaitSync();
    return host;
  }

  /** The snapshot is loaded first, so that the replica acknowledges nothing that it has lost. */
  private ReplicaHost resume(int group, Found own, boolean alone, LogListener listener)
      throws IOException {
    try {
      load(group, own, listener);
      return hosts.open(
          group, own.stored(), node.startOf(group, own.stored(), own.start()), listener);
    } catch (DamagedDataException damage) {
      if (alone) {
        IOException refusal = SoleReplica.damaged(damage.getMessage());
        if (reopened.contains(group)) {
          throw Fatal.stop("Shard " + group + ": " + refusal.getMessage(), damage);
        }
        throw refusal;
      }
      LOG.error(
          "Shard {} is damaged, and rebuilds from its peers. Its files are now in {}",
          group,
          node.snapshots().setAside(group),
          damage);
      return hosts.open(group, own.stored().damaged(), Start.GUARDED, listener);
    }
  }

  private void load(int group, Found own, LogListener listener) throws IOException {
    if (own.damage() != null) {
      throw new DamagedDataException(own.damage());
    } else if (Damage.isMarkedIn(node.disk().folderOf(group))) {
      throw new DamagedDataException("it was found damaged while the node ran");
    }
    ReplicaState state = own.stored().state();
    Snapshot snapshot = state.snapshot();
    if (snapshot == null) {
      return;
    }
    try {
      Stopwatch loading = Stopwatch.createStarted();
      Services.outcomeOf(
          ReplicaFiles.load(node.snapshots(), group, state.history(), snapshot, listener));
      LOG.debug(
          "Shard {} has loaded its snapshot in {} ms, and has {} entries to replay",
          group,
          loading.elapsed().toMillis(),
          state.lastIndex() - snapshot.index());
    } catch (UncheckedIOException failed) {
      Path folder = node.snapshots().folderOf(group, state.history(), snapshot.index());
      Path file = BadSectors.findIn(folder, node.health()::diskWorks).orElseThrow(() -> failed);
      throw new DamagedDataException(file + " cannot be read", failed);
    }
  }

  private long historyOf(int group) {
    return Histories.of(node.charter().get(), group);
  }
}
