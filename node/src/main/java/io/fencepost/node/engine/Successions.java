package io.fencepost.node.engine;

import com.google.common.util.concurrent.Striped;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.log.Wanted;
import io.fencepost.node.salvage.SetAside;
import io.fencepost.node.salvage.StoppedLog;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Origin;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Founding;
import io.fencepost.raft.Members;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaState.Loss;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each of a node's replicas the history that the charter names. One of an abandoned history
 * is set aside, and a replica of the new one takes its place. Every step can be repeated after a
 * crash. Any thread but a loop may call it.
 */
final class Successions {
  private static final Logger LOG = LoggerFactory.getLogger(Successions.class);

  interface Work<T> {
    T run() throws IOException;
  }

  private final Services node;
  private final Hosts hosts;
  private final Starts starts;
  private final SetAside setAside;
  private final Wanted wanted;
  private final Striped<Lock> locks = Striped.lock(Charters.MAX_SHARDS);

  /** This process was told of that history before it began, and so has promised nothing in it. */
  private volatile long expected = -1;

  Successions(Services node, Hosts hosts, Starts starts, SetAside setAside, Wanted wanted) {
    this.node = node;
    this.hosts = hosts;
    this.starts = starts;
    this.setAside = setAside;
    this.wanted = wanted;
  }

  void expect(long history) {
    expected = history;
  }

  /** For whoever gives the group a replica or an owner. Its history is settled first. */
  <T> T opening(int group, Work<T> work) throws IOException {
    return alone(
        group,
        () -> {
          settle(group, true);
          return work.run();
        });
  }

  /** For each charter, after damage, and after an opening that a charter or seal has overtaken. */
  void review() throws IOException {
    hosts.all().stream().filter(host -> !host.isAdmitted()).forEach(ReplicaHost::halt);
    // The placement group comes first, and a child before the parent that might found it.
    Set<Integer> groups = new TreeSet<>(Comparator.reverseOrder());
    hosts.all().stream().filter(ReplicaHost::isStopped).forEach(host -> groups.add(host.group));
    node.charter().get().getOriginsList().forEach(origin -> groups.add(origin.getGroup()));
    for (int group : groups) {
      if (alone(group, () -> settle(group, false)) && starts.holdsReplica(group)) {
        wanted.announce(group);
      }
    }
  }

  /** Stops the replica, and returns what that makes of its log. Damage leaves nothing to read. */
  <T> Optional<T> salvage(int group, Function<StoppedLog, T> use) throws IOException {
    return alone(
        group,
        () -> {
          Optional<StoredReplica> stored = stop(group);
          try {
            return stored.isEmpty()
                ? Optional.empty()
                : new Remains(node, group, stored.get()).read().map(use);
          } catch (DamagedDataException damage) {
            LOG.error("Shard {} is damaged, so no override can go on from it", group, damage);
            return Optional.empty();
          }
        });
  }

  Path setAside(StoppedLog log) {
    try {
      return setAside.add(log, node.layoutOf(log.source().getGroup()).getRange());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Says whether the group needs its owner to open it anew. */
  private boolean settle(int group, boolean opening) throws IOException {
    boolean closed = starts.closeIfDamaged(group);
    return followCharter(group, opening) || closed;
  }

  private boolean followCharter(int group, boolean opening) throws IOException {
    Charter charter = node.charter().get();
    long history = Histories.of(charter, group);
    Optional<Origin> origin = Histories.originOf(charter, group);
    ReplicaHost host = hosts.get(group);
    ReplicaState held =
        host != null ? host.state() : starts.unopened(group).map(StoredReplica::state).orElse(null);
    if (held == null) {
      // It may be the only holder of a lost child's copy. Any other node opens an empty replica.
      Optional<Origin> own =
          origin
              .filter(this::namesSelf)
              .filter(it -> history == expected || setAside.find(it).isPresent());
      return own.isPresent() && replace(group, successor(own.get(), history, true));
    } else if (Histories.admits(charter, group, held.history())) {
      // The override has left it as it was, so only its seal ends.
      boolean resumes = host != null && host.isStopped() && host.isAdmitted();
      return resumes && replace(group, new Founding(stop(group).orElseThrow(), Start.GUARDED));
    }
    StoredReplica old = stop(group).orElseThrow();
    boolean forgotten = Charters.hasForgotten(charter, group);
    boolean unused =
        old.isTombstoneOf(node.self()) && (host == null || host.feed.listener() == null);
    if ((unused && origin.isEmpty() && (forgotten || !opening))
        // The stamp is older than the log, and a peer will bring the charter.
        || (held.history() > history && old.last().index() > 0)) {
      return false;
    }
    abandon(group, forgotten);
    if (Damage.isMarkedIn(node.disk().folderOf(group))) {
      node.snapshots().setAside(group);
    }
    replace(
        group,
        origin.isPresent()
            ? successor(origin.get(), history, held.loss() != null)
            : guarded(
                forgotten ? tombstone(held.history(), Members.NOBODY) : emptied(old, history)));
    node.snapshots().discardBefore(group, held.history(), Long.MAX_VALUE);
    return true;
  }

  private void abandon(int group, boolean forgotten) throws IOException {
    if (group != Charters.PLACEMENT_GROUP) {
      String fate = forgotten ? "was given up with its split" : "goes on in a new history";
      LOG.warn(
          "Shard {} {}, as an operator asked.{}",
          group,
          fate,
          salvage(group, this::setAside)
              .map(" What this node had of it is in %s"::formatted)
              .orElse(""));
    }
  }

  /**
   * A voter that was not there when the history began is guarded, since its disk may be a copy from
   * before it took part.
   */
  private Founding successor(Origin origin, long history, boolean lost) throws IOException {
    Members voters = Members.of(Services.ids(origin.getVotersList()));
    if (!namesSelf(origin)) {
      return guarded(tombstone(history, voters));
    }
    Snapshot first = Snapshot.founding(Starts.ORIGIN, voters);
    Optional<Path> copy = origin.hasSource() ? setAside.find(origin) : Optional.empty();
    boolean holdsIt = copy.isPresent() || !origin.hasSource();
    if (holdsIt) {
      Path draft = node.snapshots().draft(origin.getGroup());
      if (copy.isPresent()) {
        SnapshotImage.narrow(copy.get(), origin.getRange(), draft);
      }
      node.snapshots().keep(origin.getGroup(), history, first.index(), draft);
    }
    ReplicaState founder = ReplicaState.founder(history, first, holdsIt);
    return history == expected
        ? new Founding(StoredReplica.of(founder), Start.TRUSTED)
        : guarded(founder.withLoss(lost ? Loss.UNBOUNDED : null));
  }

  /** One that had nothing may only have been opened on a wrong guess at its history. */
  private static ReplicaState emptied(StoredReplica old, long history) {
    ReplicaState empty = ReplicaState.empty(history);
    return old.last().index() == 0 && old.state().loss() == null ? empty.withLoss(null) : empty;
  }

  private static ReplicaState tombstone(long history, Members others) {
    Snapshot first = new Snapshot(Starts.ORIGIN, new Configuration(Starts.ORIGIN, others));
    return ReplicaState.founder(history, first, false).withLoss(Loss.UNBOUNDED);
  }

  private static Founding guarded(ReplicaState state) {
    return new Founding(StoredReplica.of(state), Start.GUARDED);
  }

  /** The owner then drops its state, and opens the group anew if it is wanted. */
  private boolean replace(int group, Founding next) {
    Optional<LogListener> owner =
        Optional.ofNullable(hosts.get(group)).map(it -> it.feed.listener());
    hosts.open(group, next.stored(), next.start(), null).awaitSync();
    owner.ifPresent(LogListener::removed);
    return true;
  }

  private Optional<StoredReplica> stop(int group) {
    ReplicaHost host = hosts.get(group);
    return host == null ? starts.unopened(group) : Optional.of(host.halt());
  }

  private boolean namesSelf(Origin origin) {
    return origin.getVotersList().contains(node.self().name());
  }

  private <T> T alone(int group, Work<T> work) throws IOException {
    Lock lock = locks.get(group);
    lock.lock();
    try {
      return work.run();
    } finally {
      lock.unlock();
    }
  }
}
