package io.fencepost.harness.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Restarts;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.Disk;
import io.fencepost.raft.log.LogEnd;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.NodeLog;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The production log on a simulated disk, against a list of what it was given. */
class NodeLogTest {
  private static final LogSettings SMALL = new LogSettings(3_000, 512);
  private static final int SEEDS = 1_000;
  private static final Snapshot FIRST =
      Snapshot.founding(new Position(1, 1), Members.of(Set.of(new NodeId("A"))));

  private record Stored(int shard, LogRecord record) {}

  private record Contents(ReplicaState state, List<Entry> entries) {}

  private Timeline chance = timeline(1);
  private SimulatedDisk disk = new SimulatedDisk(chance);
  private final List<Stored> given = new ArrayList<>();

  @Test
  void aCrashAtAnyPointKeepsAllThatWasSyncedAndWholeBatchesOnly() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      beginAnew(seed);
      int synced = 0;
      for (int life = 0; life < 6; life++) {
        disk.failAfter((int) chance.between(0, 60));
        try {
          SegmentedLog log = open();
          synced = assertKept(log, synced, seed);
          while (true) {
            maybeCarry(log);
            appendSome(log);
            assertThat(log.flush()).isEqualTo(given.size());
            synced = given.size();
            if (chance.chance(0.1)) {
              log.prepareSpare();
            }
          }
        } catch (IOException expected) {
          disk.mend();
          if (chance.chance(0.6)) {
            disk.cutPower();
          }
        }
      }
      assertKept(open(), synced, seed);
    }
  }

  /** Above all in the last batch, which a power cut may have torn instead. */
  @Test
  void damageAnywhereIsRepairedOrReportedAndNeverPassesForATornTail() throws IOException {
    int repaired = 0;
    int lost = 0;
    for (int seed = 0; seed < 3 * SEEDS; seed++) {
      beginAnew(seed);
      SegmentedLog log = open();
      for (long batches = chance.between(1, 25); batches > 0; batches--) {
        maybeCarry(log);
        appendSome(log);
        log.flush();
      }
      disk.cutPower();
      disk.rot();

      // The second start must not take the first one's findings for good data.
      open();
      SegmentedLog reopened = open();
      for (Map.Entry<Integer, Contents> shard : fold(given).entrySet()) {
        StoredReplica stored = reopened.recovered().replicas().get(shard.getKey());
        ReplicaState.Loss loss =
            stored == null ? ReplicaState.Loss.UNBOUNDED : stored.state().loss();
        if (loss == null) {
          assertThat(contents(reopened, shard.getKey()))
              .as("seed %d", seed)
              .isEqualTo(shard.getValue());
          repaired++;
        } else {
          assertThat(loss.recalled()).as("seed %d", seed).isIn(null, last(shard.getValue()));
          lost++;
        }
      }
    }
    assertThat(List.of(repaired, lost)).allMatch(count -> count > SEEDS / 2);
  }

  @Test
  void aDamagedEntryCondemnsOnlyItsOwnShardWhichRecallsHowFarItHadCome() throws IOException {
    SegmentedLog log = openWithTwoShards();
    log.append(0, entry(2, "harmed"));
    log.append(1, entry(2, "spared"));
    for (int index = 3; index < 6; index++) {
      log.flush();
      log.append(0, entry(index, "later"));
    }
    log.flush();
    damage("harmed");

    assertThatThrownBy(() -> log.read(0, 2, 1)).hasMessageContaining("is damaged");
    Map<Integer, StoredReplica> replicas = open().recovered().replicas();
    assertThat(requireNonNull(replicas.get(0)).state().loss())
        .isEqualTo(new ReplicaState.Loss(new Position(1, 5)));
    assertThat(requireNonNull(replicas.get(1)).last()).isEqualTo(new Position(1, 2));
  }

  @Test
  void aBatchTakesOneSyncAndAFailedOneIsNeverTriedAgain() throws IOException {
    SegmentedLog log = openWithTwoShards();
    log.append(0, entry(2, "x"));
    log.append(1, entry(2, "y"));
    int before = disk.syncs();
    log.flush();
    assertThat(disk.syncs()).isEqualTo(before + 1);

    disk.failAfter(2);
    log.append(0, entry(3, "z"));
    assertThatThrownBy(log::flush).isInstanceOf(IOException.class);
    disk.mend();
    assertThatThrownBy(log::flush).hasMessageContaining("earlier");
  }

  @Test
  void onlyShardsWithOldEntriesHoldFilesBackAndASnapshotFreesThem() throws IOException {
    SegmentedLog log = openWithTwoShards();
    for (int index = 2; index <= 100; index++) {
      log.append(0, entry(index, "x".repeat(200)));
      log.flush();
    }
    assertThat(log.shardsHoldingOldestSegment()).containsExactly(0);
    assertThat(log.bytes()).isGreaterThan(20_000);

    log.append(0, stateAt(new Position(1, 100), 100));
    log.flush();

    assertThat(disk.list()).as("a segment, two spares, and their list").hasSize(4);
    assertThat(open().recovered().replicas()).containsOnlyKeys(0, 1);
  }

  @Test
  void aLogThatIsCutToItsBudgetLosesOnlyItsOldestFiles() throws IOException {
    SegmentedLog log = openWithTwoShards();
    for (int index = 2; index <= 100; index++) {
      log.append(0, entry(index, "x".repeat(200)));
      log.flush();
    }
    long budgetBytes = log.bytes() * 3 / 4;
    assertThat(log.cutsToKeepOnly(log.bytes())).isEmpty();

    long cutIndex = requireNonNull(log.cutsToKeepOnly(budgetBytes).get(0));
    log.append(0, stateAt(new Position(1, cutIndex), 100));
    log.flush();

    assertThat(cutIndex).isBetween(15L, 45L);
    assertThat(log.cutsToKeepOnly(budgetBytes)).isEmpty();
    assertThat(log.read(0, cutIndex + 1, 1)).hasSize(1);
  }

  @Test
  void entriesThatAreCarriedForwardHoldNoFileBack() throws IOException {
    SegmentedLog log = openWithTwoShards();
    for (int index = 2; index <= 100; index++) {
      log.append(0, entry(index, "x".repeat(200)));
      log.append(1, entry(index, "stuck"));
      log.flush();
    }
    log.append(0, stateAt(new Position(1, 100), 100));
    log.flush();
    long heldBytes = log.bytes();

    for (int step = 0; step < 20 && log.carryForward(1, 10_000); step++) {
      log.flush();
    }

    assertThat(log.bytes()).isLessThan(heldBytes / 2);
    assertThat(contents(open(), 1).entries())
        .isEqualTo(IntStream.rangeClosed(2, 100).mapToObj(it -> entry(it, "stuck")).toList());
  }

  @Test
  void aCopyFromAnotherRunDoesNotReachTheEndOfThisOne() throws IOException {
    SegmentedLog log = openWithTwoShards();
    SimulatedDisk older = disk.copy();
    IntStream.range(2, 9).forEach(index -> log.append(0, entry(index, "x")));
    log.flush();
    SimulatedDisk newer = disk;
    disk = older;
    SegmentedLog restored = open();
    restored.append(0, entry(2, "y"));
    LogEnd noted = new LogEnd(restored.run(), restored.flush());

    assertThat(open().recovered().end().reaches(noted)).isTrue();
    disk = newer;
    assertThat(open().recovered().end().reaches(noted)).isFalse();
  }

  @Test
  void aFolderOfALaterFormatOrWithoutItsListIsRefusedAndLeftAlone() throws IOException {
    openWithTwoShards();
    String list =
        disk.list().stream().filter(name -> name.startsWith("format")).findAny().orElseThrow();
    disk.rename(list, "format-2");
    assertThatThrownBy(this::open).hasMessageContaining("reads format 1");

    disk.delete("format-2");
    List<String> files = disk.list();
    assertThatThrownBy(this::open).hasMessageContaining("has lost");
    assertThat(disk.list()).isEqualTo(files);
  }

  private int assertKept(SegmentedLog log, int synced, int seed) throws IOException {
    int kept = (int) log.recovered().end().ticket();
    assertThat(kept).as("seed %d", seed).isIn(synced, given.size());
    given.subList(kept, given.size()).clear();
    Map<Integer, Contents> found = new TreeMap<>();
    for (int shard : log.recovered().replicas().keySet()) {
      found.put(shard, contents(log, shard));
    }
    assertThat(found).as("seed %d", seed).isEqualTo(fold(given));
    return kept;
  }

  private void maybeCarry(SegmentedLog log) throws IOException {
    if (chance.chance(0.3)) {
      log.carryForward(chance.oneOf(0, 1, 2), chance.oneOf(0, 200, 10_000));
    }
  }

  private void appendSome(NodeLog log) {
    for (long count = chance.between(1, 4); count > 0; count--) {
      int shard = chance.oneOf(0, 0, 1, 2);
      Stored next = new Stored(shard, nextRecord(fold(given).get(shard)));
      given.add(next);
      log.append(shard, next.record);
    }
  }

  private LogRecord nextRecord(@Nullable Contents now) {
    if (now == null) {
      return stateAt(FIRST.last(), 1);
    }
    Position last = last(now);
    if (chance.chance(0.03)) {
      return stateAt(new Position(last.term(), last.index() + 5), last.index() + 5);
    }
    Position any = now.entries.isEmpty() ? last : chance.pick(now.entries).position();
    if (chance.chance(0.15)) {
      return stateAt(any, last.index());
    }
    Position next =
        chance.chance(0.1) && !now.entries.isEmpty()
            ? new Position(last.term() + 1, any.index())
            : new Position(last.term(), last.index() + 1);
    String command = given.size() + "x".repeat(chance.oneOf(0, 10, 50, 50, 600));
    return new Entry(
        next,
        ByteString.copyFromUtf8(command),
        chance.chance(0.1) ? FIRST.configuration().members() : null);
  }

  private ReplicaState stateAt(Position base, long lastIndex) {
    Restarts restarts =
        new Restarts(ImmutableSortedMap.of(new NodeId("B"), chance.between(1, 999)));
    return new ReplicaState(
        chance.anyLong(),
        base.term(),
        new NodeId("C"),
        FIRST.configuration(),
        restarts,
        null,
        chance.between(0, 999),
        new Snapshot(base, FIRST.configuration()),
        base,
        lastIndex);
  }

  private static Map<Integer, Contents> fold(List<Stored> records) {
    Map<Integer, Contents> shards = new TreeMap<>();
    for (Stored stored : records) {
      Contents before = shards.get(stored.shard);
      List<Entry> entries = before == null ? new ArrayList<>() : before.entries;
      if (stored.record instanceof ReplicaState state) {
        entries.removeIf(entry -> entry.index() <= state.base().index());
        shards.put(stored.shard, new Contents(state, entries));
      } else if (stored.record instanceof Entry entry) {
        entries.removeIf(earlier -> earlier.index() >= entry.index());
        entries.add(entry);
        shards.put(
            stored.shard,
            new Contents(requireNonNull(before).state.withLastIndex(entry.index()), entries));
      }
    }
    return shards;
  }

  private static Contents contents(NodeLog log, int shard) throws IOException {
    StoredReplica stored = requireNonNull(log.recovered().replicas().get(shard));
    List<Entry> entries = log.read(shard, stored.state().base().index() + 1, Integer.MAX_VALUE);
    assertThat(stored.configurations())
        .hasSize((int) entries.stream().filter(entry -> entry.members() != null).count());
    assertThat(stored.termEnds())
        .hasSize((int) entries.stream().map(Entry::term).distinct().count());
    return new Contents(stored.state(), entries);
  }

  private static Position last(Contents contents) {
    return contents.entries.isEmpty()
        ? contents.state.base()
        : contents.entries.get(contents.entries.size() - 1).position();
  }

  private static Entry entry(long index, String command) {
    return new Entry(new Position(1, index), ByteString.copyFromUtf8(command), null);
  }

  private void damage(String text) throws IOException {
    for (String name : disk.list()) {
      Disk.File file = disk.open(name);
      ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
      file.read(0, bytes);
      int at = new String(bytes.array(), StandardCharsets.ISO_8859_1).lastIndexOf(text);
      if (at >= 0) {
        file.write(at, ByteBuffer.allocate(1));
      }
    }
  }

  private SegmentedLog openWithTwoShards() throws IOException {
    SegmentedLog log = open();
    log.append(0, stateAt(FIRST.last(), 1));
    log.append(1, stateAt(FIRST.last(), 1));
    log.flush();
    return log;
  }

  private SegmentedLog open() throws IOException {
    return SegmentedLog.open(disk, SMALL, chance::anyLong);
  }

  private void beginAnew(long seed) {
    chance = timeline(seed);
    disk = new SimulatedDisk(chance);
    given.clear();
  }

  private static Timeline timeline(long seed) {
    return new Timeline(seed, null) {
      @Override
      public void saw(Enum<?> sighting) {}
    };
  }
}
