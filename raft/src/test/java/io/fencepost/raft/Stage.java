package io.fencepost.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.raft.Message.Append;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replicas that a test moves by hand. Messages and syncs take no time, time passes only when the
 * test says so, and with {@link #BY_HAND} nobody stands or steps down unless told to.
 */
final class Stage {
  static final long HISTORY = 7;
  static final long MILLISECOND = 1_000_000;
  private static final long NEVER = 1L << 50;
  static final RaftSettings BY_HAND =
      new RaftSettings(NEVER, NEVER, 50 * MILLISECOND, 200 * MILLISECOND, 1, 1_000, 1 << 20);

  final RaftSettings settings;
  final SplittableRandom random = new SplittableRandom(1);
  final Map<Snapshot, List<String>> snapshots = new HashMap<>();

  /** All that was ever sent. */
  final List<Envelope> sent = new ArrayList<>();

  final Actor a;
  final Actor b;
  final Actor c;
  final Actor d;
  final Actor e;
  private final Map<NodeId, Actor> actors = new TreeMap<>();
  private final Set<Set<NodeId>> cuts = new HashSet<>();
  private final List<Envelope> onTheWay = new ArrayList<>();
  private Predicate<Envelope> lost = envelope -> false;
  private Predicate<Envelope> held = envelope -> false;
  private long nowNanos;

  /** The first so many of the five nodes found the shard, and A leads it. */
  Stage(int voters, RaftSettings settings) {
    this.settings = settings;
    List<NodeId> ids = Stream.of("A", "B", "C", "D", "E").map(NodeId::new).toList();
    Snapshot first = Snapshot.founding(new Position(1, 1), Members.of(ids.subList(0, voters)));
    List<Actor> all = new ArrayList<>();
    for (NodeId id : ids) {
      ReplicaState state =
          all.size() < voters
              ? ReplicaState.founder(HISTORY, first, true)
              : ReplicaState.empty(HISTORY);
      all.add(new Actor(this, id, state, Start.TRUSTED));
    }
    all.forEach(actor -> actors.put(actor.id, actor));
    a = all.get(0);
    b = all.get(1);
    c = all.get(2);
    d = all.get(3);
    e = all.get(4);
    elect(a);
  }

  Stage(int voters) {
    this(voters, BY_HAND);
  }

  static Predicate<Envelope> from(Actor actor) {
    return envelope -> envelope.from().equals(actor.id);
  }

  static Predicate<Envelope> to(Actor... actors) {
    return envelope -> ids(actors).contains(envelope.to());
  }

  static Predicate<Envelope> of(Class<? extends Message> kind) {
    return envelope -> kind.isInstance(envelope.message());
  }

  /** Messages that bring an entry of which that holds. */
  static Predicate<Envelope> bringing(Predicate<Entry> test) {
    return envelope ->
        envelope.message() instanceof Append append && append.entries().stream().anyMatch(test);
  }

  static Set<NodeId> ids(Actor... actors) {
    return Arrays.stream(actors).map(actor -> actor.id).collect(Collectors.toSet());
  }

  /** From now on these are lost, and no others. Their senders stay alive. */
  void lose(Predicate<Envelope> which) {
    lost = which;
  }

  /** From now on these stay on the way, and no others. */
  void hold(Predicate<Envelope> which) {
    held = which;
  }

  /** Both ends notice at once. */
  void cut(Actor one, Actor... others) {
    for (Actor other : others) {
      if (one != other && cuts.add(ids(one, other))) {
        one.replica.peerChanged(other.id);
        other.replica.peerChanged(one.id);
      }
    }
  }

  void isolate(Actor actor) {
    cut(actor, a, b, c, d, e);
  }

  void join(Actor one, Actor... others) {
    for (Actor other : others) {
      if (cuts.remove(ids(one, other))) {
        one.replica.peerChanged(other.id);
        other.replica.peerChanged(one.id);
      }
    }
  }

  /** Ends all cuts, losses and delays, and lets a second pass. */
  void heal() {
    lose(envelope -> false);
    hold(envelope -> false);
    actors.values().forEach(actor -> join(actor, a, b, c, d, e));
    pass(1_000);
  }

  /** It forgets its leader, and stands. */
  void stand(Actor actor) {
    actors.keySet().forEach(peer -> actor.replica.peerLeads(peer, Lead.NONE));
    actor.replica.stand();
    settle();
  }

  void elect(Actor actor) {
    stand(actor);
    assertThat(actor.role()).as("%s", actor).isEqualTo(Role.LEADER);
  }

  void commit(Actor leader, String... commands) {
    for (String command : commands) {
      assertThat(leader.propose(command)).as("%s takes proposals", leader).isTrue();
    }
    settle();
    assertThat(leader.replayed).endsWith(commands);
  }

  void seek(Actor leader, Goal goal) {
    leader.replica.seek(goal);
    pass(500);
  }

  /** Whether that replica gets itself elected when it tries. */
  boolean canElect(Actor actor) {
    stand(actor);
    return actor.role() == Role.LEADER;
  }

  long nowNanos() {
    return nowNanos;
  }

  void pass(long millis) {
    settle();
    for (long passed = 0; passed < millis; passed += 10) {
      nowNanos += 10 * MILLISECOND;
      settle();
    }
  }

  /** Lets all happen that takes no time. */
  void settle() {
    boolean busy = true;
    for (int turns = 0; busy; turns++) {
      assertThat(turns).as("turns in one moment").isLessThan(10_000);
      busy = false;
      for (Actor actor : actors.values()) {
        busy |= actor.turn(nowNanos);
      }
      List<Envelope> arriving = onTheWay.stream().filter(held.negate()).toList();
      onTheWay.removeIf(held.negate());
      arriving.forEach(this::deliver);
      busy |= !arriving.isEmpty();
    }
  }

  void deliver(Envelope envelope) {
    requireNonNull(actors.get(envelope.to())).replica.step(envelope);
  }

  List<Envelope> sent(Predicate<Envelope> which) {
    return sent.stream().filter(which).toList();
  }

  void send(Envelope envelope) {
    sent.add(envelope);
    if (joins(envelope.from(), envelope.to()) && !lost.test(envelope)) {
      onTheWay.add(envelope);
    }
  }

  boolean joins(NodeId one, NodeId other) {
    return one.equals(other) || !cuts.contains(Set.of(one, other));
  }
}
