package io.fencepost.harness.sim;

import io.fencepost.core.Shard;
import io.fencepost.core.marks.Marking;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Marks;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Workers;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One replica: the production {@link Shard}, driven as a real node drives it. */
final class Node {
  private static final HashRange ALL_KEYS = HashRange.newBuilder().setUntil(1L << 32).build();
  private static final long DISK_BUDGET_BYTES = 1L << 40;
  private static final int REIGNS_PER_GROUP = 10_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  record Snapshot(int replayed, ShardImage image, MemoryStorage tables) {}

  private final String name;
  private final Group group;
  private final World world;
  private final double clockSpeed;
  private final MemoryStorage storage = new MemoryStorage();

  /** What came in while the process was frozen. */
  private final ArrayDeque<Runnable> inbox = new ArrayDeque<>();

  private Shard shard;
  private @Nullable Snapshot snapshot;
  private long clockOriginNanos;
  private boolean up = true;
  private int life;
  private long frozenUntilMicros;
  private long tickDueMicros = NEVER;
  private long tickedNanos = Long.MIN_VALUE;
  private int replayed;
  private int hearsUpTo = Integer.MAX_VALUE;
  private boolean replayDue;
  private long noticesSent;
  private long lastNoticeTaken;
  private int reign;
  private long supportedMicros = -1;

  Node(String name, Group group, double clockSpeed) {
    this.name = name;
    this.group = group;
    this.clockSpeed = clockSpeed;
    world = group.world;
    shard = newShard();
    restoreOwn();
  }

  Shard shard() {
    return shard;
  }

  MemoryStorage storage() {
    return storage;
  }

  boolean isUp() {
    return up;
  }

  boolean isServing() {
    return up && shard.isServing();
  }

  /** Goes up with every crash. */
  int life() {
    return life;
  }

  int replayed() {
    return replayed;
  }

  /** The number of the reign that it has come to. A child counts on from its parent. */
  long reignInLog() {
    return group.truth.reignAt(replayed);
  }

  /** Tells its reigns apart, from each other and from all others. 0 if it does not serve. */
  int reign() {
    return isServing() ? reign : 0;
  }

  /** When, by its own clock, the shard last did what was due. */
  long tickedNanos() {
    return tickedNanos;
  }

  long clockNanos() {
    return clockOriginNanos + (long) (world.nowMicros() * 1_000 * clockSpeed);
  }

  void supportedNow() {
    supportedMicros = world.nowMicros();
  }

  /** Whether a majority has stood behind it at any time since then. */
  boolean wasSupportedSince(long micros) {
    return group.log.hasMajority(this) || supportedMicros >= micros;
  }

  /** Runs the task on the shard's thread, unless the process crashes first. */
  void later(long micros, Runnable task) {
    int born = life;
    world.after(
        micros,
        () -> {
          if (up && life == born) {
            inbox.add(task);
            work();
          }
        });
  }

  /** The log tells the shard something, on the shard's thread. What that makes due runs next. */
  void hear(Consumer<Shard> news) {
    news.accept(shard);
    later(0, () -> {});
  }

  void tellLeads(long term, long afterMicros) {
    int earlierEntries = group.log.size();
    notice(
        afterMicros,
        () -> {
          replayUpTo(earlierEntries);
          shard.beganLeading(term, world.chance(0.02) ? Shard.FORGOTTEN_TOKENS : 0);
        });
    hearAgain();
  }

  void tellStopped(long afterMicros) {
    notice(afterMicros, () -> shard.stoppedLeading());
  }

  /** It may never learn of the last few entries that it got committed. */
  void stopHearing() {
    hearsUpTo = (int) world.between(replayed, group.log.size());
  }

  void hearAgain() {
    hearsUpTo = Integer.MAX_VALUE;
    logGrew();
  }

  void logGrew() {
    if (!replayDue && up) {
      replayDue = true;
      int known = group.log.size();
      later(
          world.delay(group.log.leader() == this ? 100 : 50 * World.MILLISECOND),
          () -> {
            replayDue = false;
            replayUpTo(Math.min(hearsUpTo, isServing() ? known : group.log.size()));
            if (replayed < Math.min(hearsUpTo, group.log.size())) {
              logGrew();
            }
          });
    }
  }

  void freeze(long micros) {
    world.tell(() -> this + " freezes for " + micros / World.MILLISECOND + " ms");
    frozenUntilMicros = world.nowMicros() + micros;
    later(micros, () -> {});
  }

  void advanceClock(long micros) {
    world.tell(() -> this + "'s clock leaps by " + micros / World.MILLISECOND + " ms");
    clockOriginNanos += micros * 1_000;
  }

  Snapshot takeSnapshot() {
    snapshot = new Snapshot(replayed, shard.image().get(), storage.copy());
    return snapshot;
  }

  /** A leader never gets one, and nobody gets one that is behind its own state. */
  void install(Snapshot other) {
    if (other.replayed() > replayed && group.log.leader() != this) {
      world.saw(Sighting.SNAPSHOT_INSTALLED);
      snapshot = other;
      restore(other);
    }
  }

  void crash() {
    world.tell(() -> this + " crashes");
    world.saw(Sighting.CRASH);
    up = false;
    life++;
    inbox.clear();
    group.log.crashed(this);
  }

  void restart(boolean diskLost) {
    world.tell(() -> this + " starts again" + (diskLost ? " on an empty disk" : ""));
    boot(diskLost);
    hearAgain();
  }

  /** A new process, whose shard has nothing but the node's own snapshot, unless that is dropped. */
  void boot(boolean dropsSnapshot) {
    up = true;
    frozenUntilMicros = 0;
    tickDueMicros = NEVER;
    replayDue = false;
    replayed = 0;
    storage.replaceWith(new MemoryStorage());
    shard = newShard();
    if (dropsSnapshot) {
      snapshot = null;
      group.cluster.kept.lostDisk(this);
    }
    restoreOwn();
  }

  @Override
  public String toString() {
    return name;
  }

  private Databases databases() {
    return new Databases() {
      @Override
      public void offer(
          Database database,
          List<Write> writes,
          Consumer<List<Answer>> answered,
          Consumer<String> failed) {
        group.database(database.getName()).offer(Node.this, writes, answered, failed);
      }

      @Override
      public void read(
          Database database,
          List<String> entities,
          boolean withValues,
          Consumer<List<HeldRow>> answered,
          Consumer<String> failed) {
        group.database(database.getName()).read(Node.this, entities, answered, failed);
      }

      @Override
      public void epoch(
          Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
        group.database(database.getName()).epoch(Node.this, answered, failed);
      }
    };
  }

  private Shard newShard() {
    clockOriginNanos = world.between(-(1L << 60), 1L << 60);
    Ports ports =
        new Ports(
            this::clockNanos,
            () -> world.nowMicros() / World.MILLISECOND,
            group.log.portOf(this),
            storage,
            databases(),
            workers(200),
            workers(3 * World.MILLISECOND),
            this::foundChild,
            () -> DISK_BUDGET_BYTES);
    List<Database> databases =
        group.cluster.databases.stream().map(DatabaseModel::listing).toList();
    Ports all =
        ports
            .beside(new Neighbours(group.cluster, this, ports.otherShards()))
            .keeping(group.cluster.kept.portOf(this));
    Shard made = new Shard(ALL_KEYS, databases, group.settings, all);
    made.keepMarks(new Marking(marks(), () -> group.log.historyOf(this), ceiling -> 0));
    return made;
  }

  private Marks marks() {
    return new Marks() {
      @Override
      public int shard() {
        return group.id;
      }

      @Override
      public long replayedIndex() {
        return replayed;
      }

      @Override
      public void change(
          Database database,
          MarkChange change,
          boolean beforeDelivery,
          Consumer<List<ShardMark>> answered,
          Consumer<String> failed) {
        group.database(database.getName()).mark(Node.this, change, answered, failed);
      }
    };
  }

  /** The work reads at one moment, and its result comes back at a later one. */
  private Workers workers(long usualMicros) {
    return new Workers() {
      @Override
      public <T> void run(Supplier<T> work, Consumer<T> done) {
        later(
            world.delay(usualMicros),
            () -> {
              T result = work.get();
              later(world.delay(usualMicros), () -> done.accept(result));
            });
      }
    };
  }

  private void restoreOwn() {
    Snapshot first = snapshot != null ? snapshot : group.founding();
    if (first != null) {
      restore(first);
    }
  }

  /** As on a real node, the records that were given away are gone. */
  private void foundChild(Split split, ShardImage image) {
    MemoryStorage tables = storage.copy();
    tables.dropRecords(hash -> hash < split.getAt());
    storage.dropRecords(hash -> hash >= split.getAt());
    if (!tables.rows(Storage.Table.PARKED).isEmpty()) {
      world.saw(Sighting.SPLIT_WITH_PARKED_CHAINS);
    }
    if (image.getQueuesList().stream().anyMatch(QueueImage::hasShedding)) {
      world.saw(Sighting.SPLIT_WITH_BACKLOG_TO_SHED);
    }
    group.foundChild(new Snapshot(replayed, image, tables));
  }

  void restore(Snapshot from) {
    world.tell(() -> this + " loads a snapshot of " + from.replayed() + " entries");
    if (!from.tables().rows(Storage.Table.BACKLOG).isEmpty()) {
      world.saw(Sighting.SNAPSHOT_WITH_BACKLOG_RESTORED);
    }
    storage.replaceWith(from.tables());
    shard.restore(from.image());
    replayed = from.replayed();
  }

  /** News about leadership is late, but never overtaken by older news. */
  private void notice(long afterMicros, Runnable task) {
    long number = ++noticesSent;
    later(
        afterMicros,
        () -> {
          if (number > lastNoticeTaken) {
            lastNoticeTaken = number;
            task.run();
          }
        });
  }

  void replayUpTo(int size) {
    while (replayed < size) {
      LogEntry entry = group.log.get(replayed++);
      group.log.replay(replayed - 1, shard);
      if (entry.hasBeginReign()) {
        reign = group.id * REIGNS_PER_GROUP + replayed;
      }
      group.replicas.check(this);
    }
  }

  private void work() {
    if (world.nowMicros() < frozenUntilMicros) {
      return;
    }
    while (!inbox.isEmpty()) {
      inbox.remove().run();
    }
    if (shard.isServing()) {
      // Now and then more comes in before the thread gets round to its tick.
      tickIn(world.chance(0.1) ? 100 : (long) (tick() / clockSpeed / 1_000) + 1);
    }
  }

  private long tick() {
    tickedNanos = clockNanos();
    return shard.tick();
  }

  private void tickIn(long micros) {
    long nowMicros = world.nowMicros();
    if (tickDueMicros <= nowMicros || nowMicros + micros < tickDueMicros) {
      long dueMicros = nowMicros + micros;
      tickDueMicros = dueMicros;
      world.after(
          micros,
          () -> {
            if (up && tickDueMicros == dueMicros) {
              work();
            }
          });
    }
  }
}
