package io.fencepost.node.kept;

import static io.fencepost.protocol.Standing.STANDING_AWAY;
import static io.fencepost.protocol.Standing.STANDING_REWINDING;
import static io.fencepost.protocol.Standing.STANDING_TAKES_WRITES;
import static io.fencepost.protocol.Standing.STANDING_WENT_BACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.Standing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One node's real writer on a small disk, for an hour of a clock that the test moves. Its database
 * comes and goes, its replicas fall behind, copy snapshots and split, and copies fill the disk.
 */
@SuppressWarnings("NullAway.Init") // Each seed begins its own node.
class KeptStormTest {
  private static final int DATABASE = 1;
  private static final long RETAIN_MILLIS = 600_000;
  private static final long RESERVE_BYTES = 1 << 20;
  private static final long DISK_BYTES = 16 * RESERVE_BYTES;
  private static final HashRange ALL_KEYS = HashRange.newBuilder().setUntil(1 << 20).build();
  private static final List<Standing> STANDINGS =
      List.of(STANDING_TAKES_WRITES, STANDING_AWAY, STANDING_WENT_BACK, STANDING_REWINDING);

  /**
   * @param writesMillis for how long the database had taken writes until then
   */
  private record Confirmed(KeptBlock block, long writesMillis) {}

  private static final class Shard {
    HashRange range = ALL_KEYS;
    long trimmed;
  }

  @TempDir Path folder;

  private final List<Shard> shards = new ArrayList<>(List.of(new Shard()));
  private final List<Confirmed> confirmed = new ArrayList<>();

  /** Those that the node has been given, and had at the last look. */
  private final Set<KeptBlock> held = new HashSet<>();

  private Random random;
  private KeptWriter writer;
  private KeptBudget budget;
  private Standings standings;
  private Standing standing = STANDING_TAKES_WRITES;
  private boolean isCutOff;
  private long nowMillis = 1_000_000;
  private long logMillis;
  private long writesMillis;
  private long copiedBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void nothingGoesThatIsStillPromisedAndTheWindowIsTrue(int seed) {
    random = new Random(seed);
    start();
    for (int step = 0; step < 120; step++) {
      disturb();
      for (int second = 0; second < 30; second++) {
        passSecond();
      }
      check();
    }

    standing = STANDING_TAKES_WRITES;
    isCutOff = false;
    copiedBytes = 0;
    for (int second = 0; second < 700; second++) {
      passSecond();
    }
    check();
    assertThat(windows().values()).hasSize(shards.size()).allMatch(it -> it >= RETAIN_MILLIS);
    assertThat(held).allMatch(it -> nowMillis - it.getConfirmedMs() < RETAIN_MILLIS + 65_000);
  }

  private void start() {
    writer =
        new KeptWriter(
            folder.resolve("own"),
            folder.resolve("log"),
            RETAIN_MILLIS,
            () -> nowMillis,
            () -> nowMillis);
    writer.load();
    budget = new KeptBudget(0);
    standings = new Standings(() -> nowMillis);
  }

  private void disturb() {
    switch (random.nextInt(16)) {
      case 0 -> standing = STANDINGS.get(random.nextInt(STANDINGS.size()));
      case 1, 2 -> standing = STANDING_TAKES_WRITES;
      case 3 -> isCutOff = random.nextInt(3) == 0;
      case 4 -> {
        writer.close();
        start();
      }
      case 5 -> split(shards.get(random.nextInt(shards.size())));
      case 6, 7 -> copiedBytes += (long) (room().spareBytes() * (random.nextBoolean() ? 1 : 0.8));
      case 8 -> copiedBytes = 0;
      default -> {}
    }
  }

  private void split(Shard parent) {
    long at = (parent.range.getFrom() + parent.range.getUntil()) / 2;
    Shard child = new Shard();
    child.range = parent.range.toBuilder().setFrom(at).build();
    child.trimmed = parent.trimmed;
    parent.range = parent.range.toBuilder().setUntil(at).build();
    shards.add(child);
  }

  /** A node that is cut off misses the blocks, and returns by a snapshot. */
  private void passSecond() {
    nowMillis += 1_000;
    writesMillis += standing == STANDING_TAKES_WRITES ? 1_000 : 0;
    boolean confirms = standing == STANDING_TAKES_WRITES || standing == STANDING_WENT_BACK;
    if (confirms && random.nextInt(5) == 0) {
      confirm(shards.get(random.nextInt(shards.size())));
    }
    logMillis += 1_000;
    for (int id = 0; id < shards.size() && !isCutOff; id++) {
      Shard shard = shards.get(id);
      ReplicaView view =
          new ReplicaView(
              shard.range, logMillis, Map.of(DATABASE, standing), Map.of(DATABASE, shard.trimmed));
      standings.note(id, view, /* keepsUp= */ true, List.of());
      writer.note(view);
    }
    writer.review(
        id -> standings.all().getOrDefault(id, Standing.STANDING_UNSPECIFIED),
        budget.review(room(), writer.bytesOnDisk()));
  }

  private void confirm(Shard shard) {
    KeptBlock block =
        KeptBlock.newBuilder()
            .setDatabase(DATABASE)
            .setRange(shard.range)
            .setFirst(shard.trimmed++)
            .setCount(1)
            .setConfirmedMs(nowMillis)
            .build();
    confirmed.add(new Confirmed(block, writesMillis));
    if (!isCutOff) {
      KeptEntries.Builder entries = KeptEntries.newBuilder();
      entries.addEntriesBuilder().setValue(ByteString.copyFrom(new byte[10_000]));
      writer.add(block, new KeptWriterTest.Whole(entries.build()), List.of());
      held.add(block);
    }
  }

  private Room room() {
    long freeBytes = DISK_BYTES - copiedBytes - writer.bytesOnDisk();
    return new Room(freeBytes, RESERVE_BYTES, false, writer.yieldingBytes());
  }

  private Map<Long, Long> windows() {
    return writer.report(List.of(DATABASE)).get(0).getWindowsMsMap();
  }

  private void check() {
    writer.writeOf(DATABASE);
    Set<KeptBlock> found = new HashSet<>();
    new KeptSources(new KeptWriterTest.Folders(folder, List.of("own")))
        .list(DATABASE, ALL_KEYS, 0)
        .join()
        .blocks()
        .forEach(it -> found.add(it.block()));
    long usableBytes = DISK_BYTES - copiedBytes;
    long heldBytes = held.size() * 10_100L;
    boolean isRoomy = copiedBytes == 0 && heldBytes < 0.3 * (DISK_BYTES - RESERVE_BYTES);
    for (Confirmed each : confirmed) {
      if (found.contains(each.block())) {
        continue;
      }
      if (!isCutOff) {
        checkOutsideWindows(each.block());
      }
      if (held.contains(each.block())) {
        // The clock may run on for the seconds in which a replica's last word counts.
        long ageMillis = writesMillis - each.writesMillis() + 3_000;
        boolean isNeeded = !isCutOff && standing.compareTo(STANDING_WENT_BACK) >= 0;
        if (ageMillis < 60_000 || isNeeded) {
          assertThat(usableBytes - heldBytes)
              .as("the room when %s went", each)
              .isLessThan(RESERVE_BYTES * 3 / 2);
        } else if (isRoomy) {
          assertThat(ageMillis).as("the age of %s", each).isGreaterThanOrEqualTo(RETAIN_MILLIS);
        }
      }
    }
    held.retainAll(found);
    assertThat(room().freeBytes()).as("what is free").isGreaterThanOrEqualTo(RESERVE_BYTES);
  }

  private void checkOutsideWindows(KeptBlock gone) {
    windows()
        .forEach(
            (from, millis) -> {
              if (gone.getRange().getFrom() <= from && from < gone.getRange().getUntil()) {
                assertThat(millis)
                    .as("the window without %s", gone)
                    .isLessThanOrEqualTo(nowMillis - gone.getConfirmedMs());
              }
            });
  }
}
