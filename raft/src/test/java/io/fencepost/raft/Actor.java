package io.fencepost.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link Stage}: a production replica, with its disk and state machine in lists. */
final class Actor implements RaftHost {
  /** How long a glance waits for databases that do not answer. */
  static final long GLANCE_MILLIS = 50;

  final NodeId id;
  final List<String> replayed = new ArrayList<>();
  final List<Snapshot> fetches = new ArrayList<>();

  /** The peers that it hears, but that take no part. */
  final List<NodeId> sickPeers = new ArrayList<>();

  RaftReplica replica;
  @Nullable Note note;

  /** What its databases say. Null while none answers. */
  @Nullable Position mark = Position.NONE;

  long interruptions;
  boolean diskStalls;
  boolean fetchesStall;
  boolean replayStalls;
  boolean linksAreFull;
  boolean showsLoss;
  long roundNanos;
  long ledTerm;
  long nanosToNextTick;
  int reads;

  private final Stage stage;
  private final List<Runnable> due = new ArrayList<>();
  private List<LogRecord> records = new ArrayList<>();
  private int synced;
  private boolean wantsMarks;
  private long glanceEndsNanos;

  Actor(Stage stage, NodeId id, ReplicaState state, Start start) {
    this.stage = stage;
    this.id = id;
    replica = new RaftReplica(id, StoredReplica.of(state), start, stage.settings, this);
  }

  ReplicaStatus status() {
    return replica.status();
  }

  Role role() {
    return replica.role();
  }

  boolean propose(String command) {
    return replica.propose(ledTerm, ByteString.copyFromUtf8(command));
  }

  /** Says later whether the leader has been confirmed. */
  BooleanSupplier confirm() {
    boolean[] confirmed = {false};
    assertThat(replica.confirm(ledTerm, () -> confirmed[0] = true)).as("%s leads", id).isTrue();
    return () -> confirmed[0];
  }

  void takeSnapshot() {
    Snapshot snapshot = replica.replayed();
    stage.snapshots.put(snapshot, List.copyOf(replayed));
    replica.snapshotSaved(snapshot, snapshot.index());
  }

  int recordsStored() {
    return records.size();
  }

  void syncThrough(int count) {
    synced = count;
    replica.synced(count);
  }

  List<LogRecord> copyOfDisk() {
    return List.copyOf(records.subList(0, synced));
  }

  /** Loses what was not synced. */
  void restart() {
    restartOn(copyOfDisk());
  }

  void restartOn(List<LogRecord> disk) {
    open(disk, read(disk), Start.GUARDED);
  }

  void restartEmpty() {
    restartOn(List.of(ReplicaState.empty(Stage.HISTORY)));
    Stream.of(stage.a, stage.b, stage.c).forEach(founder -> replica.hint(founder.id));
  }

  void open(List<LogRecord> disk, StoredReplica stored, Start start) {
    records = new ArrayList<>(disk);
    synced = records.size();
    due.clear();
    fetches.clear();
    replayed.clear();
    ledTerm = 0;
    wantsMarks = false;
    diskStalls = false;
    replica = new RaftReplica(id, stored, start, stage.settings, this);
  }

  /** Returns whether anything happened. */
  boolean turn(long nowNanos) {
    boolean busy = !due.isEmpty();
    List<Runnable> tasks = List.copyOf(due);
    due.clear();
    tasks.forEach(Runnable::run);
    if (!diskStalls && replica.awaitsSync()) {
      syncThrough(records.size());
      busy = true;
    }
    if (!fetchesStall && !fetches.isEmpty()) {
      replica.fetchEnded(fetches.remove(0));
      busy = true;
    }
    if (wantsMarks && mark != null && replica.doubt() != null) {
      wantsMarks = false;
      replica.marked(mark);
    }
    ReplicaStatus before = status();
    busy |= !replayStalls && replica.replay(100);
    nanosToNextTick = replica.tick(nowNanos);
    return busy
        || nanosToNextTick == 0
        || !due.isEmpty()
        || !status().equals(before)
        || (!diskStalls && replica.awaitsSync());
  }

  static StoredReplica read(List<LogRecord> disk) {
    ReplicaState state = null;
    for (LogRecord record : disk) {
      state = record instanceof ReplicaState next ? next : state;
    }
    Map<Long, Position> termEnds = new TreeMap<>();
    List<Configuration> configurations = new ArrayList<>();
    long lastIndex = requireNonNull(state).base().index();
    for (Entry entry : entriesOf(disk).values()) {
      termEnds.put(entry.term(), entry.position());
      lastIndex = entry.index();
      if (entry.members() != null) {
        configurations.add(new Configuration(entry.position(), entry.members()));
      }
    }
    return new StoredReplica(
        state.withLastIndex(lastIndex), List.copyOf(termEnds.values()), configurations);
  }

  private static NavigableMap<Long, Entry> entriesOf(List<LogRecord> disk) {
    NavigableMap<Long, Entry> entries = new TreeMap<>();
    for (LogRecord record : disk) {
      if (record instanceof Entry entry) {
        entries.tailMap(entry.index(), true).clear();
        entries.put(entry.index(), entry);
      } else if (record instanceof ReplicaState state) {
        entries.headMap(state.base().index(), true).clear();
        entries.tailMap(state.lastIndex(), false).clear();
      }
    }
    return entries;
  }

  @Override
  public void send(Envelope envelope) {
    stage.send(envelope);
  }

  @Override
  public boolean isAlive(NodeId peer) {
    return isHeard(peer) && !sickPeers.contains(peer);
  }

  @Override
  public boolean isHeard(NodeId peer) {
    return stage.joins(id, peer);
  }

  @Override
  public long roundNanos() {
    return roundNanos;
  }

  @Override
  public boolean hasRoomToCatchUp(NodeId peer) {
    return !linksAreFull;
  }

  @Override
  public long random() {
    return stage.random.nextLong();
  }

  @Override
  public long store(LogRecord record) {
    records.add(record);
    return records.size();
  }

  @Override
  public void read(long fromIndex, int maxBytes) {
    reads++;
    Entry entry = entriesOf(copyOfDisk()).get(fromIndex);
    due.add(() -> replica.entriesRead(fromIndex, entry == null ? List.of() : List.of(entry)));
  }

  @Override
  public void note(Note next) {
    note = next;
  }

  @Override
  public void readMarks() {
    wantsMarks = true;
    due.add(() -> {});
  }

  @Override
  public long interruptions() {
    return interruptions;
  }

  @Override
  public void glanceAtMarks() {
    glanceEndsNanos = stage.nowNanos() + GLANCE_MILLIS * Stage.MILLISECOND;
  }

  @Override
  public Glance glanceAt(Position last, boolean isBest) {
    if (mark == null) {
      return stage.nowNanos() < glanceEndsNanos ? Glance.UNFINISHED : Glance.PASSES;
    }
    showsLoss |= isBest && last.isBehind(mark);
    return last.isBehind(mark) ? Glance.FAILS : Glance.PASSES;
  }

  @Override
  public void fetch(NodeId from, Snapshot snapshot) {
    fetches.add(snapshot);
  }

  @Override
  public void discardSnapshotsBefore(long index) {}

  @Override
  public void removed() {
    replayed.clear();
  }

  @Override
  public void load(Snapshot snapshot) {
    replayed.clear();
    replayed.addAll(stage.snapshots.getOrDefault(snapshot, List.of()));
  }

  @Override
  public void committed(Entry entry) {
    if (!entry.command().isEmpty()) {
      replayed.add(entry.command().toStringUtf8());
    }
  }

  @Override
  public void beganLeading(long term) {
    ledTerm = term;
  }

  @Override
  public void stoppedLeading() {
    ledTerm = 0;
  }

  @Override
  public String toString() {
    return id + " " + status();
  }
}
