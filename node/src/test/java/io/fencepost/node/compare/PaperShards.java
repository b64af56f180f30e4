package io.fencepost.node.compare;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.Shard;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Real shards on a seeded clock, which split, and whose leaders are deposed without knowing it. */
final class PaperShards {
  static final String DATABASE = "pharmacy";

  private static final HashRange ALL = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  private record Task(long dueMillis, long number, Runnable work) {}

  final PaperDatabase database = new PaperDatabase(this::later);

  private final Random random;
  private final List<Replica> replicas = new ArrayList<>();
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparing(Task::number));
  private long nowMillis;
  private long lastNumber;

  private final class Replica implements Log, Databases, Workers {
    final MemoryTables tables = new MemoryTables();
    final ArrayDeque<LogEntry> proposed = new ArrayDeque<>();
    final Shard shard;
    boolean deposed;

    Replica() {
      shard =
          new Shard(
              ALL,
              List.of(Database.newBuilder().setId(1).setName(DATABASE).build()),
              Settings.DEFAULTS,
              new Ports(
                  () -> nowMillis * 1_000_000,
                  () -> nowMillis,
                  this,
                  tables,
                  this,
                  this,
                  this,
                  this::found,
                  () -> 1L << 30));
    }

    void lead() {
      replicas.add(this);
      shard.beganLeading(++lastNumber, 0);
    }

    void copyAs(ShardImage image) {
      Replica copy = new Replica();
      for (Table table : Table.values()) {
        copy.tables.rows(table).putAll(tables.rows(table));
      }
      copy.shard.restore(image);
      copy.lead();
    }

    void found(Split split, ShardImage child) {
      copyAs(child);
      tables
          .rows(Table.RECORDS)
          .keySet()
          .removeIf(key -> KeyHash.of(new String(key, UTF_8)) >= split.getAt());
    }

    @Override
    public void propose(long term, LogEntry entry) {
      proposed.add(entry);
      confirm(term, () -> shard.replay(proposed.remove()));
    }

    @Override
    public void confirm(long term, Runnable confirmed) {
      later(
          () -> {
            if (!deposed) {
              confirmed.run();
            }
          });
    }

    @Override
    public void offer(
        Database to, List<Write> writes, Consumer<List<Answer>> answered, Consumer<String> failed) {
      answer(database.apply(writes), answered, failed);
    }

    @Override
    public void read(
        Database from,
        List<String> entities,
        boolean withValues,
        Consumer<List<HeldRow>> answered,
        Consumer<String> failed) {
      answer(database.read(entities, withValues), answered, failed);
    }

    private <T> void answer(
        CompletableFuture<T> call, Consumer<T> answered, Consumer<String> failed) {
      call.whenComplete(
          (value, failure) ->
              later(failure == null ? () -> answered.accept(value) : () -> failed.accept("down")));
    }

    @Override
    public <T> void run(Supplier<T> work, Consumer<T> done) {
      later(
          () -> {
            T result = work.get();
            later(() -> done.accept(result));
          });
    }
  }

  private record Answered(Consumer<Response> then) implements Caller {
    @Override
    public void answer(Response response) {
      then.accept(response);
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

  PaperShards(Random random) {
    this.random = random;
    new Replica().lead();
  }

  /** Mostly at once, and now and then so late that several updates pass. */
  void later(Runnable work) {
    after(random.nextInt(20) == 0 ? random.nextInt(200) : random.nextInt(3), work);
  }

  void passMillisecond() {
    nowMillis++;
    while (!tasks.isEmpty() && tasks.element().dueMillis < nowMillis) {
      tasks.remove().work.run();
    }
    replicas.forEach(replica -> replica.shard.tick());
  }

  void send(Request.Builder request, Consumer<Response> then) {
    Call call =
        Call.of(
            request.setId(++lastNumber).build(), new Answered(it -> later(() -> then.accept(it))));
    anyLeaderOf(KeyHash.of(request.getEntity())).shard.handle(call);
  }

  Comparer comparerFor(long hash) {
    return new Comparer(
        new Leader(anyLeaderOf(hash).shard, this::later, to -> database), this::later);
  }

  void retryParked() {
    control(QueueControl.newBuilder().setRetryParked(true));
  }

  void control(QueueControl.Builder control) {
    QueueControl addressed = control.setDatabase(DATABASE).build();
    replicas.forEach(replica -> replica.shard.control(addressed, failure -> {}));
  }

  boolean isDrained() {
    return replicas.stream()
        .allMatch(
            it -> it.shard.report().filter(r -> r.getQueues(0).getPending() == 0).isPresent());
  }

  void electOrSplit() {
    Replica replica = replicas.get(random.nextInt(replicas.size()));
    if (replica.deposed || !replica.shard.isServing()) {
      return;
    }
    if (random.nextInt(4) == 0) {
      HashRange range = replica.shard.range();
      long middle = (range.getFrom() + range.getUntil()) / 2;
      replica.shard.split(Split.newBuilder().setAt(middle).build(), failure -> {});
      return;
    }
    depose(replica);
  }

  void electEverywhere() {
    replicas.stream().filter(it -> !it.deposed).toList().forEach(this::depose);
  }

  private void depose(Replica replica) {
    replica.deposed = true;
    replica.copyAs(replica.shard.image().get());
    after(
        random.nextInt(1_000),
        () -> {
          replica.shard.stoppedLeading();
          replicas.remove(replica);
        });
  }

  private Replica anyLeaderOf(long hash) {
    List<Replica> owners =
        replicas.stream().filter(it -> KeyHash.contains(it.shard.range(), hash)).toList();
    return owners.get(random.nextInt(owners.size()));
  }

  private void after(int millis, Runnable work) {
    tasks.add(new Task(nowMillis + millis, ++lastNumber, work));
  }
}
