package io.fencepost.node.kept;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.node.health.Room;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.StoredQueueEntry;
import io.fencepost.raft.log.EntryPlace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several nodes' files with their real threads. Each block has one update, with its number. */
class KeptFilesTest {
  private static final int LAB = 1;
  private static final HashRange KEYS = HashRange.newBuilder().setFrom(10).setUntil(20).build();

  @TempDir Path folder;

  private final Map<String, KeptFiles> nodes = new HashMap<>();

  @AfterEach
  void stop() {
    nodes.values().forEach(KeptFiles::close);
  }

  @Test
  void whileTheWriterHangsCatchUpsRestAndThenReplayWaitsButNothingIsLeftOut() {
    KeptFiles files = start("own");
    CompletableFuture<Void> disk = new CompletableFuture<>();
    long count = 0;
    try {
      for (boolean wasBehind = false; files.whenRoom().isDone(); count++) {
        wasBehind |= files.isBehind();
        KeptBlock large = blockOf(count).toBuilder().setBytes(16 << 20).build();
        files.keep(
            large,
            updateOf(count),
            indexes -> disk.thenApply(ready -> List.<EntryPlace>of()).join());
        assertThat(files.whenRoom().isDone() || wasBehind).isTrue();
        assertThat(count).isLessThan(100);
      }
    } finally {
      disk.complete(null);
    }

    files.whenRoom().join();
    assertThat(tokensOf("own")).isEqualTo(LongStream.range(0, count).boxed().toList());
    assertThat(files.isBehind()).isFalse();
  }

  @Test
  void aNewReplicaFetchesWhatItsSnapshotHasPassedAndItLacks() {
    keep(start("old"), 0, 5);
    KeptFiles fresh = start("new");
    keep(fresh, 0, 1);
    fresh.findOthersWith(new Direct(nodes, List.of("new", "old")));

    fresh.carrier().fetchFromPeers(new ReplicaView(KEYS, 0, Map.of(), Map.of(LAB, 4L)));
    fresh.whenAtRest().join();

    assertThat(tokensOf("new")).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void aBackupCarriesWhatItsSnapshotHasPassedAndNothingLater() throws IOException {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    ShardImage.Builder image = ShardImage.newBuilder().setRange(KEYS);
    image.addQueuesBuilder().setTrimmed(3).getDatabaseBuilder().setId(LAB);
    Files.write(snapshot.resolve(SnapshotImage.FILE), image.build().toByteArray());
    KeptFiles old = start("old");
    KeptFiles restored = start("restored");
    keep(old, 0, 5);
    restored.carrier().takeFrom(snapshot);
    assertThat(tokensOf("restored")).isEmpty();

    old.carrier().saveInto(snapshot, Duration.ofHours(1));
    restored.carrier().takeFrom(snapshot);

    assertThat(tokensOf("restored")).containsExactly(0L, 1L, 2L);
  }

  @Test
  void aBlockThatHasNotBeenReadYetNeverPassesForOneThatIsNotKept() {
    KeptFiles files = start("own");
    keep(files, 0, 3);
    Iterator<Integer> reached = List.of(-1, 0, 1, 0, 2).iterator();
    KeptSources slow =
        new KeptSources(
            new KeptSources.Nodes() {
              @Override
              public List<String> names() {
                return List.of("own");
              }

              @Override
              public CompletableFuture<BlockPage> list(String node, ListBlocksRequest request) {
                return files.list(request);
              }

              @Override
              public CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request) {
                int count = reached.hasNext() ? reached.next() : 3;
                return count < 0
                    ? CompletableFuture.failedFuture(new IllegalStateException("No answer came"))
                    : files.read(request).thenApply(whole -> firstOf(whole, count));
              }
            });

    List<KeptEntries> read = slow.read(slow.list(LAB, KEYS, 0).join().blocks()).join();

    assertThat(read)
        .isEqualTo(LongStream.range(0, 3).mapToObj(it -> updateOf(it).entries()).toList());
  }

  private static BlockContents firstOf(BlockContents whole, int count) {
    return BlockContents.newBuilder()
        .addAllContents(Iterables.limit(whole.getContentsList(), count))
        .build();
  }

  private KeptFiles start(String node) {
    Path root = folder.resolve(node);
    Room room = new Room(1L << 40, 1 << 20, false);
    KeptFiles files = new KeptFiles(root, folder.resolve("log"), Settings.DEFAULTS, () -> room);
    nodes.put(node, files);
    return files;
  }

  private static void keep(KeptFiles files, long from, long until) {
    LongStream.range(from, until)
        .forEach(number -> files.keep(blockOf(number), updateOf(number), indexes -> List.of()));
  }

  private static KeptBlock blockOf(long number) {
    return KeptBlock.newBuilder()
        .setDatabase(LAB)
        .setRange(KEYS)
        .setFirst(number)
        .setCount(1)
        .build();
  }

  private static KeptWriterTest.Whole updateOf(long number) {
    KeptEntries.Builder entries = KeptEntries.newBuilder();
    entries.addEntriesBuilder().setToken(number).setValue(ByteString.copyFromUtf8("charge"));
    return new KeptWriterTest.Whole(entries.build());
  }

  /** With each as often as that node has it. */
  private List<Long> tokensOf(String node) {
    KeptSources sources = new KeptSources(new Direct(nodes, List.of(node)));
    return sources.list(LAB, KEYS, 0).join().blocks().stream()
        .flatMap(block -> block.places().stream().map(place -> block))
        .flatMap(block -> sources.read(List.of(block)).join().get(0).getEntriesList().stream())
        .map(StoredQueueEntry::getToken)
        .sorted()
        .toList();
  }

  private record Direct(Map<String, KeptFiles> nodes, List<String> names)
      implements KeptSources.Nodes {
    @Override
    public CompletableFuture<BlockPage> list(String node, ListBlocksRequest request) {
      return requireNonNull(nodes.get(node)).list(request);
    }

    @Override
    public CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request) {
      return requireNonNull(nodes.get(node)).read(request);
    }
  }
}
