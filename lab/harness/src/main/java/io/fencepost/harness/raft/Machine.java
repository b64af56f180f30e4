package io.fencepost.harness.raft;

import static java.util.Objects.requireNonNull;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Founding;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Note;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.LogEnd;
import io.fencepost.raft.log.NodeLog;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node: the production log on a simulated disk, and a {@link Host} for each replica. */
public final class Machine {
  private record KeptNote(long history, Note note, LogEnd end) {}

  public final NodeId id;
  final Site site;
  final Map<Integer, Host> hosts = new TreeMap<>();
  Volume volume;

  /** Its memory went back with its disk, and no peer has yet been able to tell it. */
  boolean reverted;

  /** While it is down: whether it will find that data is missing. */
  boolean hasLostData;

  /** How often its process has been paused. */
  long pauses;

  private final Timeline timeline;
  private final double clockSpeed;
  private final Map<Integer, KeptNote> notes = new HashMap<>();
  private final Set<NodeId> heard = new HashSet<>();

  /** What came in while the process was paused. */
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();

  private @Nullable SegmentedLog log;
  private long clockOriginNanos;
  private int life;
  private long pausedUntilMicros;
  private long slowUntilMicros;
  private long syncedTicket;
  private boolean flushDue;
  private boolean losesPowerOnFailure;

  Machine(Site site, String name) {
    this.site = site;
    id = new NodeId(name);
    timeline = site.timeline;
    volume = Volume.empty(timeline);
    clockSpeed = timeline.oneOf(50, 100, 100, 200) / 100.0;
  }

  public boolean isUp() {
    return log != null;
  }

  public @Nullable Host host(int shard) {
    return hosts.get(shard);
  }

  /** Runs the task once the process is not paused, unless it ends first. */
  public void later(long micros, Runnable task) {
    int born = life;
    timeline.after(
        micros,
        () -> {
          if (life == born && isUp()) {
            now(task);
          }
        });
  }

  void now(Runnable task) {
    inbox.add(task);
    while (isRunning() && !inbox.isEmpty()) {
      inbox.remove().run();
    }
  }

  public void start() {
    if (isUp()) {
      return;
    }
    timeline.tell(() -> this + " starts");
    life++;
    clockOriginNanos = timeline.between(-(1L << 60), 1L << 60);
    try {
      SegmentedLog opened =
          SegmentedLog.open(volume.disk(), site.conditions.log(), timeline::anyLong);
      log = opened;
      syncedTicket = opened.recovered().end().ticket();
      openReplicas(opened);
      hasLostData &= hosts.isEmpty();
      if (timeline.chance(0.3)) {
        opened.prepareSpare();
      }
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  /** The process ends, and the kernel keeps what it had been given. */
  public void kill() {
    if (isUp()) {
      timeline.tell(() -> this + " stops");
      site.watchForOverlap();
      hasLostData =
          hosts.values().stream()
              .anyMatch(host -> host.isLost() && host.replica.role() != Role.REMOVED);
      log = null;
      life++;
      hosts.values().forEach(Host::close);
      hosts.clear();
      heard.clear();
      inbox.clear();
      flushDue = false;
      pausedUntilMicros = 0;
    }
  }

  public void cutPower() {
    timeline.tell(() -> this + " loses power");
    kill();
    notes.clear();
    volume.disk().cutPower();
  }

  public void pause(long micros) {
    timeline.tell(() -> this + " pauses for " + micros / Timeline.MILLISECOND + " ms");
    pauses++;
    pausedUntilMicros = Math.max(pausedUntilMicros, timeline.nowMicros() + micros);
    hosts
        .values()
        .forEach(host -> host.stateMachine.paused(pausedUntilMicros - timeline.nowMicros()));
    later(micros, () -> {});
  }

  public void stallDisk(long micros) {
    timeline.tell(() -> this + "'s disk stalls for " + micros / Timeline.MILLISECOND + " ms");
    slowUntilMicros = timeline.nowMicros() + micros;
  }

  /** Stops the process, and gives it an empty disk. */
  public void wipe() {
    timeline.tell(() -> this + " gets an empty disk");
    timeline.saw(RaftSighting.EMPTY_DISK);
    kill();
    hasLostData = true;
    volume = Volume.empty(timeline);
    site.shards.forEach(history -> history.pledges.wiped(id));
  }

  void failDiskSoon(boolean losingPower) {
    losesPowerOnFailure = losingPower;
    volume.disk().failAfter((int) timeline.between(0, timeline.oneOf(2, 12)));
  }

  /** Stops, as a node does that cannot trust its files, and starts again by itself. */
  void fail(String why) {
    timeline.tell(() -> this + " fails: " + why);
    kill();
    site.startLater(this, timeline.anyMagnitude(Timeline.MILLISECOND, 300 * Timeline.MILLISECOND));
  }

  boolean isRunning() {
    return isUp() && timeline.nowMicros() >= pausedUntilMicros;
  }

  int life() {
    return life;
  }

  long clockNanos() {
    return clockOriginNanos + (long) (timeline.nowMicros() * 1_000 * clockSpeed);
  }

  long microsFor(long nanos) {
    return (long) (nanos / clockSpeed / 1_000) + 1;
  }

  boolean hears(NodeId peer) {
    return heard.contains(peer);
  }

  void peerChanged(NodeId peer, boolean alive) {
    if (alive) {
      heard.add(peer);
    } else {
      heard.remove(peer);
    }
    forEachHost(host -> host.replica.peerChanged(peer));
  }

  void forEachHost(Consumer<Host> task) {
    List.copyOf(hosts.values()).forEach(host -> host.run(() -> task.accept(host)));
  }

  void receive(int shard, Envelope envelope) {
    History history = site.historyOf(shard);
    if (history.id == envelope.history()
        && envelope.to().equals(id)
        && envelope.message().callsForReplica()) {
      openIfAbsent(history);
    }
    Host host = hosts.get(shard);
    if (host != null) {
      host.run(() -> host.receive(envelope));
    }
  }

  /** No empty replica is opened while one of this machine's own may yet found that shard. */
  void openIfAbsent(History history) {
    if (!hosts.containsKey(history.shard)
        && hosts.values().stream().noneMatch(host -> mayFound(host, history))) {
      open(history, StoredReplica.of(ReplicaState.empty(history.id)), Start.GUARDED);
    }
  }

  /** Takes the place of any earlier replica of that shard. */
  void open(History history, StoredReplica stored, Start start) {
    Host earlier = hosts.get(history.shard);
    if (earlier != null) {
      earlier.close();
    }
    Host host = new Host(this, history, stored, start);
    hosts.put(history.shard, host);
    host.wake();
    site.watchForOverlap();
  }

  void found(History history, @Nullable Object image) {
    if (image != null) {
      keep(history, history.first, image);
    }
    ReplicaState state = ReplicaState.founder(history.id, history.first, image != null);
    open(history, StoredReplica.of(state), Start.TRUSTED);
  }

  void foundChild(Host parent, History.Split split, boolean replayed) {
    History child = split.child();
    if (hosts.containsKey(child.shard) || !isFounderOf(child)) {
      return;
    }
    if (replayed) {
      keep(child, child.first, parent.stateMachine.imageOfChild(child.shard));
    } else {
      timeline.saw(RaftSighting.CHILD_FOUNDED_BY_SNAPSHOT);
    }
    Founding founding =
        parent.replica.foundChild(
            ReplicaState.founder(child.id, child.first, replayed), split.index());
    timeline.saw(
        founding.start() == Start.TRUSTED
            ? RaftSighting.CHILD_TRUSTED
            : RaftSighting.CHILD_GUARDED);
    open(child, founding.stored(), founding.start());
  }

  long store(int shard, LogRecord record) {
    if (!flushDue) {
      flushDue = true;
      long stall = Math.max(0, slowUntilMicros - timeline.nowMicros());
      later(stall + timeline.delay(site.conditions.syncMicros()), this::flush);
    }
    return requireNonNull(log).append(shard, record);
  }

  List<Entry> read(int shard, long fromIndex, int maxBytes) {
    try {
      timeline.saw(RaftSighting.ENTRIES_READ_BACK);
      return requireNonNull(log).read(shard, fromIndex, maxBytes);
    } catch (IOException e) {
      timeline.saw(RaftSighting.DAMAGE_FOUND_BY_READ);
      fail(e.toString());
      return List.of();
    }
  }

  void note(History history, Note note) {
    if (site.conditions.keepsNotes() || reverted) {
      LogEnd end = new LogEnd(requireNonNull(log).run(), syncedTicket);
      notes.put(history.shard, new KeptNote(history.id, note, end));
    } else {
      notes.remove(history.shard);
    }
  }

  void keep(History history, Snapshot snapshot, Object image) {
    volume.snapshots().put(new Volume.Name(history.id, snapshot.index()), image);
  }

  @Nullable Object image(History history, Snapshot snapshot) {
    return volume.snapshots().get(new Volume.Name(history.id, snapshot.index()));
  }

  /** A node finds its snapshot rotten when a peer wants it. */
  @Nullable Object lend(History history, Snapshot snapshot) {
    Object image = image(history, snapshot);
    Host host = hosts.get(history.shard);
    if (image == null && host != null && host.history == history && host.needs(snapshot)) {
      fail("its snapshot is damaged");
    }
    return image;
  }

  void discard(History history, long beforeIndex) {
    volume
        .snapshots()
        .keySet()
        .removeIf(name -> name.history() == history.id && name.index() < beforeIndex);
  }

  @Override
  public String toString() {
    return id.name();
  }

  private void openReplicas(NodeLog opened) throws IOException {
    NodeLog.Recovered recovered = opened.recovered();
    Map<Integer, StoredReplica> replicas = new TreeMap<>(recovered.replicas());
    Set<Integer> vouchedFor = new HashSet<>();
    for (Map.Entry<Integer, StoredReplica> replica : replicas.entrySet()) {
      StoredReplica stored = checked(replica.getValue());
      KeptNote kept = notes.get(replica.getKey());
      boolean noted = kept != null && kept.history == stored.state().history();
      if (kept != null && noted && !recovered.end().reaches(kept.end)) {
        timeline.saw(RaftSighting.OLD_DISK_SHOWN_BY_NOTE);
        stored = stored.behind(kept.note);
        opened.append(replica.getKey(), stored.state());
      } else if (reverted || (kept != null && noted && kept.note.sound())) {
        timeline.saw(RaftSighting.DISK_VOUCHED_FOR);
        vouchedFor.add(replica.getKey());
      }
      replica.setValue(stored);
    }
    syncedTicket = opened.flush();
    replicas.forEach(
        (shard, stored) ->
            open(
                site.history(stored.state().history()),
                stored,
                vouchedFor.contains(shard) ? Start.TRUSTED : Start.GUARDED));
  }

  private StoredReplica checked(StoredReplica stored) {
    Snapshot snapshot = stored.state().snapshot();
    if (snapshot != null && image(site.history(stored.state().history()), snapshot) == null) {
      timeline.saw(RaftSighting.DAMAGE_FOUND_AT_START);
      Promise.LOG_KEEPS_RECORDS.require(site.mayRot, "%s has lost %s", this, snapshot);
      return stored.damaged();
    }
    return stored;
  }

  void flush() {
    SegmentedLog writer = requireNonNull(log);
    flushDue = false;
    try {
      long ticket = writer.flush();
      later(
          timeline.delay(50),
          () -> {
            syncedTicket = Math.max(syncedTicket, ticket);
            for (Host host : List.copyOf(hosts.values())) {
              if (host.replica.awaitsSync()) {
                host.run(() -> host.replica.synced(ticket));
              }
            }
          });
      if (writer.bytes() > 8L * site.conditions.log().segmentBytes() && timeline.chance(0.2)) {
        writer
            .shardsHoldingOldestSegment()
            .forEach(shard -> requireNonNull(host(shard)).takeSnapshot());
      }
    } catch (IOException e) {
      diskFailed(e);
    }
  }

  private void diskFailed(IOException failure) {
    volume.disk().mend();
    if (losesPowerOnFailure) {
      timeline.saw(RaftSighting.POWER_CUT_IN_MID_WRITE);
      cutPower();
    } else {
      timeline.saw(RaftSighting.FAILED_WRITE_OR_SYNC);
    }
    fail(failure.toString());
  }

  private boolean mayFound(Host parent, History child) {
    return isFounderOf(child)
        && parent.replica.role() != Role.REMOVED
        && parent.history.splits.stream()
            .anyMatch(
                split ->
                    split.child() == child
                        && parent.replica.status().replayedIndex() < split.index());
  }

  private boolean isFounderOf(History child) {
    return child.first.configuration().members().voters().contains(id);
  }
}
