package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Envelope;
import io.fencepost.raft.Glance;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Message;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.RaftHost;
import io.fencepost.raft.RaftReplica;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import java.util.List;
import java.util.Objects;

/** Drives one production {@link RaftReplica} as a node's loop does, for one life of a process. */
public final class Host implements RaftHost {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int MOST_TURNS_AT_ONCE = 1_000;

  public final Machine machine;
  public final History history;
  public final RaftReplica replica;
  final StateMachine stateMachine;

  private final Site site;
  private final Timeline timeline;
  private final Evidence evidence;
  private Role role = Role.RECOVERING;
  private long ledTerm;
  private long tickDueMicros = NEVER;
  private long glanceEndsMicros;
  private boolean closed;
  private boolean sound;

  /** The last record of each kind, as it was stored. */
  private ReplicaState state;

  private Position last;
  private Position beforeLast = Position.NONE;
  private long lastConfigurationIndex;

  Host(Machine machine, History history, StoredReplica stored, Start start) {
    this.machine = machine;
    this.history = history;
    site = machine.site;
    timeline = site.timeline;
    evidence = new Evidence(this);
    state = stored.state();
    last = stored.last();
    timeline.tell(() -> this + " opens, " + start + ", with " + stored);
    replica = new RaftReplica(machine.id, stored, start, site.conditions.raft(), this);
    if (timeline.chance(0.5)) {
      replica.lineUp(history.first.configuration().members().voters().asList());
    }
    role = replica.role();
    stateMachine = site.stateMachines.apply(this);
    history.pledges.opened(this);
    if (role == Role.FOLLOWER && !machine.reverted) {
      history.pledges.takesPart(this, state);
    }
  }

  /** Runs the task on the replica's loop, and ends the turn, at once or after further inputs. */
  public void later(long micros, Runnable task) {
    machine.later(micros, () -> run(task));
  }

  /** Has the loop take a turn soon, as after a proposal. */
  public void wake() {
    tickIn(1);
  }

  /** Also checks the confirmation. */
  public void confirm(long term, Runnable confirmed) {
    long latest = history.latestLeadersTerm();
    long askedMicros = timeline.nowMicros();
    replica.confirm(
        term,
        () -> {
          Promise.CONFIRMED_IS_LATEST.require(
              term >= latest,
              "%s is confirmed in term %d, after term %d began",
              this,
              term,
              latest);
          history.pledges.confirmed(this, term, askedMicros);
          timeline.saw(RaftSighting.CONFIRMATION);
          confirmed.run();
        });
  }

  /** The term in which it serves, or 0. */
  public long ledTerm() {
    return ledTerm;
  }

  public void takeSnapshot() {
    ReplicaStatus status = replica.status();
    if (status.replayedIndex() == 0 || status.replayedIndex() < snapshotIndex()) {
      return;
    }
    Snapshot snapshot = replica.replayed();
    Object image = stateMachine.image();
    later(
        timeline.delay(5 * site.conditions.syncMicros()),
        () -> {
          machine.keep(history, snapshot, image);
          boolean keepsTail = snapshot.index() % 3 == 0;
          replica.snapshotSaved(snapshot, keepsTail ? snapshotIndex() : snapshot.index());
        });
  }

  void run(Runnable task) {
    if (!closed) {
      task.run();
      evidence.checkCommits();
      if (timeline.chance(0.1)) {
        tickIn(timeline.between(1, 200));
      } else {
        turn();
      }
    }
  }

  void receive(Envelope envelope) {
    if (envelope.history() == history.id && envelope.to().equals(machine.id)) {
      evidence.heard(envelope);
      replica.step(envelope);
      return;
    }
    ReplicaStatus before = replica.status();
    long sent = site.wires.sent();
    replica.step(envelope);
    Promise.STRAYS_ARE_IGNORED.require(
        replica.status().equals(before) && site.wires.sent() == sent,
        "%s heeds %s",
        this,
        envelope);
  }

  /** The announced ones, as far as this replica knows. */
  long restartsOf(NodeId node) {
    return state.restarts().counts().getOrDefault(node, 0L);
  }

  void now(Runnable task) {
    machine.now(() -> run(task));
  }

  /** Whether its synced log answers for all that it ever promised, and for the founding state. */
  boolean isSound() {
    return sound && state.snapshot() != null;
  }

  boolean needs(Snapshot snapshot) {
    return snapshot.equals(state.snapshot());
  }

  void close() {
    closed = true;
    stateMachine.closed();
  }

  boolean hasTimer() {
    return tickDueMicros != NEVER;
  }

  boolean isLost() {
    return state.loss() != null;
  }

  Position lastBeforeLeading() {
    return beforeLast;
  }

  @Override
  public void send(Envelope envelope) {
    if (envelope.message() instanceof Message.TakeOver) {
      timeline.saw(RaftSighting.HAND_OVER);
    }
    history.pledges.sent(this, envelope);
    site.wires.send(history.shard, envelope);
  }

  @Override
  public boolean isAlive(NodeId peer) {
    return machine.hears(peer);
  }

  /** Every other process has measured nothing, and must get by on failures alone. */
  @Override
  public long roundNanos() {
    Conditions usual = site.conditions;
    return machine.life() % 2 == 0 ? 1_000 * (usual.syncMicros() + 2 * usual.wireMicros()) : 0;
  }

  @Override
  public long random() {
    return timeline.anyLong();
  }

  @Override
  public long store(LogRecord record) {
    timeline.tell(() -> this + " stores " + record);
    if (record instanceof Entry entry) {
      watch(entry);
    } else {
      watch((ReplicaState) record);
    }
    return machine.store(history.shard, record);
  }

  @Override
  public void read(long fromIndex, int maxBytes) {
    later(
        timeline.delay(300),
        () -> {
          List<Entry> entries = machine.read(history.shard, fromIndex, maxBytes);
          later(timeline.delay(300), () -> replica.entriesRead(fromIndex, entries));
        });
  }

  @Override
  public void note(Note note) {
    machine.note(history, note);
    sound = note.sound() && !machine.reverted;
    if (sound) {
      history.pledges.isSound(this, note.last(), evidence.askingSinceIndex());
      history.stale.remove(machine.id);
    }
  }

  @Override
  public void readMarks() {
    timeline.saw(RaftSighting.MARKS_READ);
    Position mark = history.mark;
    later(timeline.delay(5 * Timeline.MILLISECOND), () -> replica.marked(mark));
  }

  @Override
  public long interruptions() {
    return machine.pauses;
  }

  @Override
  public void glanceAtMarks() {
    long micros = site.conditions.hasMarks() ? timeline.delay(5 * Timeline.MILLISECOND) : 0;
    glanceEndsMicros = timeline.nowMicros() + micros;
  }

  @Override
  public Glance glanceAt(Position end, boolean isBest) {
    if (timeline.nowMicros() < glanceEndsMicros) {
      return Glance.UNFINISHED;
    } else if (end.isBehind(history.mark)) {
      timeline.saw(RaftSighting.LOG_BEHIND_A_MARK);
      return Glance.FAILS;
    }
    return Glance.PASSES;
  }

  @Override
  public void fetch(NodeId from, Snapshot snapshot) {
    later(
        timeline.delay(10 * Timeline.MILLISECOND),
        () -> {
          Machine source = site.machine(from);
          Object image = site.wires.joins(source, machine) ? source.lend(history, snapshot) : null;
          if (image == null) {
            timeline.saw(RaftSighting.FETCH_FAILED);
          } else {
            machine.keep(history, snapshot, image);
          }
          replica.fetchEnded(image == null ? null : snapshot);
        });
  }

  @Override
  public void discardSnapshotsBefore(long index) {
    machine.discard(history, index);
  }

  @Override
  public void removed() {
    timeline.saw(RaftSighting.TOMBSTONE);
    stateMachine.removed();
    machine.discard(history, Long.MAX_VALUE);
    history.stale.remove(machine.id);
  }

  @Override
  public void load(Snapshot snapshot) {
    history.loaded(this, snapshot);
    Object image = machine.image(history, snapshot);
    if (image == null) {
      machine.fail("its snapshot is damaged");
      return;
    }
    stateMachine.load(image);
    for (History.Split split : history.splits) {
      if (split.index() <= snapshot.index()) {
        machine.foundChild(this, split, false);
      }
    }
  }

  @Override
  public void committed(Entry entry) {
    history.replayed(this, entry, state.term());
    stateMachine.committed(entry);
    for (History.Split split : history.splits) {
      if (split.index() == entry.index()) {
        machine.foundChild(this, split, true);
      }
    }
  }

  @Override
  public void beganLeading(long term) {
    ledTerm = term;
    stateMachine.beganLeading(term);
  }

  @Override
  public void stoppedLeading() {
    ledTerm = 0;
    stateMachine.stoppedLeading();
  }

  @Override
  public String toString() {
    return machine + "/" + history.shard;
  }

  private void turn() {
    for (int turns = 0; !closed; turns++) {
      Promise.QUIET.require(turns < MOST_TURNS_AT_ONCE, "%s never ends its turn", this);
      boolean more = replica.replay(timeline.oneOf(1, 100, 100));
      if (closed) {
        return;
      }
      long nanos = replica.tick(machine.clockNanos());
      watchRole();
      if (more || nanos > 0) {
        if (more || nanos != NEVER) {
          tickIn(more ? 20 : machine.microsFor(nanos));
        } else {
          tickDueMicros = NEVER;
        }
        return;
      }
    }
  }

  private void tickIn(long micros) {
    long dueMicros = timeline.nowMicros() + micros;
    if (dueMicros < tickDueMicros) {
      tickDueMicros = dueMicros;
      machine.later(
          micros,
          () -> {
            if (tickDueMicros == dueMicros) {
              tickDueMicros = NEVER;
              turn();
            }
          });
    }
  }

  private void watchRole() {
    Role before = role;
    role = replica.role();
    if (role == before) {
      return;
    }
    ReplicaStatus status = replica.status();
    timeline.tell(() -> this + " becomes " + status);
    if (role == Role.RECOVERING) {
      evidence.beganAsking();
    } else if (role == Role.REMOVED) {
      evidence.removed(status.settled());
    }
    if (role == Role.LEADER) {
      history.elected(this, status);
      evidence.elected(status);
    } else if (before == Role.CANDIDATE && role == Role.PRE_CANDIDATE) {
      timeline.saw(RaftSighting.FAILED_ELECTION);
    } else if (before == Role.REMOVED) {
      timeline.saw(RaftSighting.TOMBSTONE_WOKEN);
    } else if (before == Role.RECOVERING && role != Role.REMOVED) {
      evidence.tookFloor(status.settled());
      history.pledges.takesPart(this, state);
      timeline.saw(
          status.settled().members().voters().stream().allMatch(node -> site.machine(node).isUp())
                  || status.settled().members().voters().size() < 5
              ? RaftSighting.FLOOR_TAKEN
              : RaftSighting.FLOOR_WITHOUT_EVERYONE);
    }
  }

  private void watch(Entry entry) {
    if (entry.index() <= last.index()) {
      timeline.saw(RaftSighting.ENTRY_REPLACED);
    }
    if (entry.index() <= lastConfigurationIndex) {
      timeline.saw(RaftSighting.CONFIGURATION_REPLACED);
      lastConfigurationIndex = 0;
    }
    if (entry.members() != null) {
      lastConfigurationIndex = entry.index();
      site.atDelicateMoment.accept(machine);
    }
    beforeLast = last;
    last = entry.position();
  }

  private void watch(ReplicaState next) {
    if (next.lastIndex() == next.base().index() && !next.base().equals(last)) {
      last = next.base();
      lastConfigurationIndex = 0;
      if (next.snapshot() != null) {
        timeline.saw(RaftSighting.SNAPSHOT_INSTALLED);
      }
    }
    if (!Objects.equals(
        next.restarts().counts().get(machine.id), state.restarts().counts().get(machine.id))) {
      timeline.saw(RaftSighting.RESTART_ANNOUNCED);
    }
    if (role != Role.RECOVERING
        && recalled(next).isBehind(recalled(state))
        && next.loss() != null) {
      timeline.saw(RaftSighting.FLOOR_LOWERED);
    }
    if (next.vote() != null && !next.vote().equals(state.vote()) && role != Role.RECOVERING) {
      site.atDelicateMoment.accept(machine);
    }
    state = next;
  }

  private static Position recalled(ReplicaState state) {
    ReplicaState.Loss loss = state.loss();
    return loss == null || loss.recalled() == null ? Position.NONE : loss.recalled();
  }

  private long snapshotIndex() {
    return state.snapshot() == null ? 0 : state.snapshot().index();
  }
}
