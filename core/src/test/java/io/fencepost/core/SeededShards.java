package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Settings;
import io.fencepost.core.port.CommitClock;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Shards of two replicas each, with seeded delays. A deposed leader hears of it late. */
final class SeededShards {
  private static final long MILLISECOND = 1_000_000;
  private static final long LEAST_READING_AGE_MICROS = 15_000;

  private record Event(long nanos, long order, Runnable action) {}

  private record Answered(Consumer<Response> done) implements Caller {
    @Override
    public void answer(Response response) {
      done.accept(response);
    }

    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public String name() {
      return "caller";
    }
  }

  final Random random;
  final SeededKept kept = new SeededKept(this);

  /** The first hashes of the shards that no other shard's courier reaches. */
  final Set<Long> cutOff = new HashSet<>();

  /** How far each replica's wall clock may be off. It counts for those that are made later. */
  long mostSkewMicros;

  /** Of a hundred calls between couriers, how many are lost on either way. */
  int lossPercent;

  /** What a node says of the writes that it has offered. */
  boolean commitsAreUnanswered;

  /** As when the lenders cannot write their marks, because the database is down for them. */
  boolean loansAreHeld;

  /** A call between couriers takes up to this long, each way. */
  int callMillis = 3;

  /** Of a hundred wishes for a loan, how many come to the replica that does not lead. */
  int strayPercent = 10;

  /** A replica whose offers all fail. */
  @Nullable Shard barred;

  int mergeCalls;

  /** For entries as an earlier version wrote them. */
  UnaryOperator<LogEntry> asLogged = UnaryOperator.identity();

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::order));
  private final List<Group> groups = new ArrayList<>();
  private final List<Couriers> nodes = new ArrayList<>();
  private final List<MemoryTables> disks = new ArrayList<>();
  private final List<Database> databases = new ArrayList<>();
  private long wallMillisOfClaims;
  private long nowNanos;
  private long scheduled;
  private int intents;

  SeededShards(long seed) {
    random = new Random(seed);
  }

  void found(List<Database> list, Databases reach) {
    databases.addAll(list);
    Group group = new Group(reach);
    for (int i = 0; i < 2; i++) {
      group.add(HashRange.newBuilder().setUntil(1L << 32).build(), new MemoryTables());
    }
    group.serve();
  }

  /** After up to that many milliseconds. */
  void within(int millis, Runnable action) {
    between(0, millis, action);
  }

  void between(int leastMillis, int moreMillis, Runnable action) {
    long nanos = leastMillis * MILLISECOND + random.nextLong(moreMillis * MILLISECOND);
    events.add(new Event(nowNanos + nanos, scheduled++, action));
  }

  long nowMillis() {
    return nowNanos / MILLISECOND;
  }

  /** Of all replicas together. */
  int rows(Storage.Table table) {
    return disks.stream().mapToInt(it -> it.rows(table).size()).sum();
  }

  void pass(int millis) {
    for (int passed = 0; passed < millis; passed++) {
      nowNanos += MILLISECOND;
      while (!events.isEmpty() && events.element().nanos() <= nowNanos) {
        events.remove().action().run();
      }
      groups.forEach(group -> group.replicas.forEach(Shard::tick));
      if (nowNanos / MILLISECOND % CommitClock.SWAP_MILLIS == 0) {
        swapReadings(/* mostMillis= */ 20);
      }
    }
  }

  /** A reading is older than any commit when it arrives, so the clocks never quite agree. */
  private void swapReadings(int mostMillis) {
    if (mostSkewMicros == 0) {
      return;
    }
    for (Couriers caller : nodes) {
      for (Couriers peer : nodes) {
        peer.clock.advanceTo(caller.clock.now() - LEAST_READING_AGE_MICROS);
        long reading = peer.clock.now() - LEAST_READING_AGE_MICROS;
        within(mostMillis, () -> caller.clock.heard("node " + nodes.indexOf(peer), reading));
      }
    }
  }

  /** By the wall clock, the next reign begins that much later than now. */
  void loseTime(int millis) {
    wallMillisOfClaims = nodes.get(0).wallMicros() / 1_000 + millis;
  }

  /** The time passes without any replica getting to run. */
  void freeze(int millis) {
    nowNanos += millis * MILLISECOND;
  }

  /** Now and then to the replica that does not lead, or no longer does. */
  void send(Request.Builder request, Consumer<Response> done) {
    Group group = ownerOf(request.getEntity());
    send(random.nextInt(10) == 0 ? group.follower() : group.leader(), request, done);
  }

  void sendToLeader(Request.Builder request, Consumer<Response> done) {
    send(leaderOf(request.getEntity()), request, done);
  }

  /** Lets time pass until the leader has answered. */
  Response ask(Request.Builder request) {
    List<Response> answers = new ArrayList<>();
    sendToLeader(request, answers::add);
    for (int millis = 0; answers.isEmpty() && millis < 10_000; millis++) {
      pass(1);
    }
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private void send(Shard replica, Request.Builder request, Consumer<Response> done) {
    replica.handle(Call.of(request.build(), new Answered(it -> within(2, () -> done.accept(it)))));
  }

  Shard leaderOf(String entity) {
    return ownerOf(entity).leader();
  }

  List<Shard> leaders() {
    return groups.stream().map(Group::leader).toList();
  }

  void relist(long version, List<Database> list) {
    groups.forEach(group -> group.replicas.forEach(it -> it.adoptDatabases(version, list)));
  }

  void electSomewhere() {
    groups.get(random.nextInt(groups.size())).elect();
  }

  void splitSomewhere() {
    Shard leader = leaders().get(random.nextInt(groups.size()));
    long middle = (leader.range().getFrom() + leader.range().getUntil()) / 2;
    leader.split(Split.newBuilder().setAt(middle).build(), failure -> {});
  }

  /** How many intents have been logged. */
  int intents() {
    return intents;
  }

  private Group ownerOf(String entity) {
    return groups.stream()
        .filter(group -> group.leader().range().getFrom() <= KeyHash.of(entity))
        .max(Comparator.comparingLong(group -> group.leader().range().getFrom()))
        .orElseThrow();
  }

  /** A call may come to the replica that does not lead, or no longer does. */
  private final class Couriers implements OtherShards {
    private static final long EPOCH_MICROS = 1L << 50;

    private final long skewMicros = mostSkewMicros == 0 ? 0 : random.nextLong(mostSkewMicros);

    private final CommitClock clock = new CommitClock(() -> nowNanos / 1_000, wallMicros());

    /** As on a node that is running already, it has heard the time before it leads. */
    Couriers() {
      nodes.forEach(other -> clock.advanceTo(other.clock.now() - LEAST_READING_AGE_MICROS));
      nodes.add(this);
      clock.noteSet();
      swapReadings(/* mostMillis= */ 1);
    }

    @Override
    public CommitClock commitClock() {
      return clock;
    }

    @Override
    public long wallMicros() {
      return EPOCH_MICROS + nowNanos / 1_000 + skewMicros;
    }

    @Override
    public long unansweredHere(Database database, List<Write> writes) {
      return commitsAreUnanswered ? writes.stream().mapToLong(Write::getToken).max().orElse(0) : 0;
    }

    /** A node hears of a new shard late. */
    @Override
    public List<Long> firstHashes() {
      return groups.stream()
          .filter(it -> nowNanos - it.bornNanos > 500 * MILLISECOND || it.equals(groups.get(0)))
          .map(it -> it.leader().range().getFrom())
          .toList();
    }

    @Override
    public void call(MergeCall call, Consumer<MergeReply> replied) {
      mergeCalls++;
      AtomicBoolean isOpen = new AtomicBoolean(true);
      Consumer<MergeReply> once =
          reply -> {
            if (isOpen.getAndSet(false)) {
              boolean isHeld = loansAreHeld && reply.getWritesCount() > 0;
              replied.accept(isHeld ? MergeReply.getDefaultInstance() : reply);
            }
          };
      long deadlineNanos = nowNanos + CALL_MILLIS * MILLISECOND;
      events.add(
          new Event(
              deadlineNanos, scheduled++, () -> once.accept(MergeReply.getDefaultInstance())));
      for (Group group : groups) {
        if (group.leader().range().getFrom() == call.getLender()) {
          Shard callee =
              random.nextInt(100) < strayPercent && call.hasBorrow()
                  ? group.follower()
                  : group.leader();
          carry(call, () -> callee.merge(call, reply -> carry(call, () -> once.accept(reply))));
        }
      }
    }

    private void carry(MergeCall call, Runnable arrival) {
      if (!cutOff.contains(call.getLender())
          && !cutOff.contains(call.getMerger())
          && random.nextInt(100) >= lossPercent) {
        within(callMillis, arrival);
      }
    }
  }

  private final class Group implements Log, Workers {
    final List<Shard> replicas = new ArrayList<>();
    final List<Group> children = new ArrayList<>();
    final Databases reach;
    final long bornNanos = nowNanos;
    long term = 1;
    long lastAppendNanos;

    Group(Databases reach) {
      this.reach = reach;
    }

    Shard leader() {
      return replicas.get((int) (term % 2));
    }

    Shard follower() {
      return replicas.get((int) ((term + 1) % 2));
    }

    Shard add(HashRange range, MemoryTables tables) {
      Ports ports =
          new Ports(
              () -> nowNanos,
              () -> wallMillisOfClaims,
              this,
              tables,
              new Reach(replicas.size()),
              this,
              this,
              (split, image) -> foundChild(image, tables),
              () -> 1L << 30);
      Shard replica =
          new Shard(
              range,
              List.copyOf(databases),
              Settings.DEFAULTS,
              ports.beside(new Couriers()).keeping(kept.of(replicas.size())));
      replicas.add(replica);
      disks.add(tables);
      return replica;
    }

    private final class Reach implements Databases {
      private final int replica;

      Reach(int replica) {
        this.replica = replica;
      }

      @Override
      public void offer(
          Database database,
          List<Write> writes,
          Consumer<List<Answer>> answered,
          Consumer<String> failed) {
        if (replicas.get(replica).equals(barred)) {
          within(5, () -> failed.accept("It is out of reach"));
        } else {
          reach.offer(database, writes, answered, failed);
        }
      }

      @Override
      public void read(
          Database database,
          List<String> entities,
          boolean withValues,
          Consumer<List<HeldRow>> answered,
          Consumer<String> failed) {
        reach.read(database, entities, withValues, answered, failed);
      }

      @Override
      public void epoch(
          Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
        reach.epoch(database, answered, failed);
      }

      @Override
      public void followAddress(Database database) {
        reach.followAddress(database);
      }

      @Override
      public void mayHaveHad(
          Database database,
          List<AskedKey> keys,
          Consumer<List<Boolean>> answered,
          Consumer<String> failed) {
        reach.mayHaveHad(database, keys, answered, failed);
      }
    }

    void serve() {
      groups.add(this);
      leader().beganLeading(term, 0);
    }

    void elect() {
      Shard deposed = leader();
      long newTerm = ++term;
      leader().beganLeading(newTerm, 0);
      within(
          100,
          () -> {
            if (term == newTerm) {
              deposed.stoppedLeading();
            }
          });
    }

    /** Both replicas replay a split in one event, so their children pair up. */
    private void foundChild(ShardImage image, MemoryTables parent) {
      if (children.isEmpty()) {
        children.add(new Group(reach));
      }
      MemoryTables tables = new MemoryTables();
      for (Storage.Table table : Storage.Table.values()) {
        tables.rows(table).putAll(parent.rows(table));
      }
      children.get(0).add(image.getRange(), tables).restore(image);
      if (children.get(0).replicas.size() == 2) {
        children.remove(0).serve();
      }
    }

    @Override
    public void propose(long proposedIn, LogEntry proposed) {
      LogEntry entry = asLogged.apply(proposed);
      lastAppendNanos = Math.max(lastAppendNanos, nowNanos + random.nextLong(4 * MILLISECOND));
      // What a leader had in flight when it was deposed is saved up to some point.
      boolean mayOutlastTerm = proposedIn == term && random.nextBoolean();
      events.add(
          new Event(
              lastAppendNanos,
              scheduled++,
              () -> {
                if (proposedIn == term || mayOutlastTerm) {
                  intents += entry.getIntentsCount();
                  replicas.forEach(replica -> replica.replay(entry));
                }
              }));
    }

    @Override
    public void confirm(long askedIn, Runnable confirmed) {
      if (askedIn == term) {
        within(2, confirmed);
      }
    }

    @Override
    public <T> void run(Supplier<T> work, Consumer<T> done) {
      within(
          2,
          () -> {
            T result = work.get();
            within(2, () -> done.accept(result));
          });
    }
  }
}
