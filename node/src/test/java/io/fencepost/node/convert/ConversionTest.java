package io.fencepost.node.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.ReplicaState.Loss;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConversionTest {
  private static final NodeId SELF = new NodeId("a");
  private static final String LARGE = "x".repeat(4 << 20);

  @TempDir Path data;
  private boolean isShutOut;
  private final Charter.Builder charter = Charter.newBuilder();

  ConversionTest() {
    "abcd"
        .chars()
        .forEach(
            node ->
                charter
                    .addMembersBuilder()
                    .setName(Character.toString(node))
                    .setReplicationAddress(OldFiles.address(node)));
  }

  @Test
  void aConversionThatIsCutShortAtAnyStepEndsAsAnUndisturbedOneDoes() throws IOException {
    int steps = 0;
    for (boolean cut = true; cut; ) {
      MoreFiles.deleteDirectoryContents(data, RecursiveDeleteOption.ALLOW_INSECURE);
      old(0)
          .vote(4, 'b')
          .snapshot(2, 6, "abz")
          .logFrom(5)
          .entry(2, "five")
          .entry(2, LARGE)
          .members(3, "abz", "", "c")
          .members(3, "abc", "abz", "");
      old(1)
          .vote(1, 'a')
          .mark("TOMBSTONE", OldFiles.naming("bcd", 9).setSettledTerm(2).setSettledIndex(9));
      usual(2).file("snapshots/snapshot_6/image", "rotten");
      old(Charters.PLACEMENT_GROUP).vote(1, 'a').logFrom(1).members(1, "abc", "", "");

      cut = isCutShortAfter(++steps);
      // The start that follows is cut short too.
      isCutShortAfter(1 + steps % 3);

      try (NodeDisk disk = start()) {
        assertThatTheMovingShardIsWhole(disk);
        assertThat(stored(disk, 1).isTombstoneOf(SELF)).isTrue();
        assertThat(stored(disk, 1).state().settled())
            .isEqualTo(new Configuration(new Position(2, 9), Members.of(ids("b c d"))));
        assertThat(stored(disk, 2).state().loss()).isEqualTo(new Loss(new Position(3, 8)));
        assertThat(stored(disk, 2).last()).isEqualTo(Position.NONE);
        assertThat(data.resolve("shard-2/replica.damaged/vote")).exists();
        assertThat(stored(disk, Charters.PLACEMENT_GROUP).configurations())
            .containsExactly(new Configuration(new Position(1, 1), Members.of(ids("a b c"))));
        assertThat(data.toFile().list())
            .containsOnly("log", "placement", "shard-0", "shard-1", "shard-2");
        assertThat(data.resolve("shard-0").toFile().list()).containsOnly("replica");
        assertThat(disk.folderOf(0).toFile().list()).containsOnly("snapshots");
      }
    }
    assertThat(steps).isGreaterThan(15);
  }

  @Test
  void lossesAndFloorsCarryOver() throws IOException {
    usual(0).mark("REBUILDING", ReplicaMark.newBuilder().setTerm(7).setLogTerm(6).setLogIndex(20));
    usual(1).file("REBUILDING", "");
    old(2);
    old(3).mark("FOUNDER", OldFiles.naming("", 0));
    old(4).snapshot(1, 1, "abc");
    try (NodeDisk disk = start()) {
      assertThat(stored(disk, 0).state())
          .extracting(
              ReplicaState::term, ReplicaState::vote, ReplicaState::loss, ReplicaState::lastIndex)
          .containsExactly(7L, SELF, new Loss(new Position(6, 20)), 8L);
      assertThat(stored(disk, 1).state().loss()).isEqualTo(Loss.UNBOUNDED);
      assertThat(stored(disk, 2).state()).isEqualTo(ReplicaState.empty(0));
      assertThat(stored(disk, 3).state().loss()).as("one that missed its split").isNull();
      Snapshot origin = Snapshot.founding(new Position(1, 1), Members.of(ids("a b c")));
      assertThat(stored(disk, 4).state()).isEqualTo(ReplicaState.founder(0, origin, true));
    }
  }

  @Test
  void aFolderThatIsDamagedOrOnlyPartlyThereBecomesALostDisk() throws IOException {
    usual(0).flipLastBitOfLog();
    usual(1).file("vote", "rotten, and long enough");
    usual(2).file("DAMAGED", "The next start rebuilds this replica.");
    usual(3).file("DAMAGED", "");
    DurableFiles.deleteTree(usual(4).root.resolve("snapshots"));
    DurableFiles.deleteTree(usual(5).root.resolve("vote"));
    DurableFiles.deleteTree(usual(6).root.resolve("log"));
    try (NodeDisk disk = start()) {
      for (int group = 0; group <= 6; group++) {
        assertThat(stored(disk, group).state().loss()).as("shard %d", group).isNotNull();
        assertThat(stored(disk, group).last()).isEqualTo(Position.NONE);
        assertThat(DurableFiles.asideOf(disk.folderOf(group))).isNotEmptyDirectory();
      }
    }
  }

  @Test
  void anyFlippedBitInASnapshotsListIsDamage() throws IOException {
    Path snapshots = usual(0).root.resolve("snapshots");
    Path list = snapshots.resolve("snapshot_6/__raft_snapshot_meta");
    byte[] sound = Files.readAllBytes(list);
    Names names = new Names(charter.build());
    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] changed = sound.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(list, changed, StandardOpenOption.WRITE);
      assertThatThrownBy(() -> OldSnapshot.latestIn(snapshots, names))
          .isInstanceOf(DamagedDataException.class);
    }
  }

  @Test
  void aSoleReplicaThatIsDamagedIsRefusedUntilItIsMended() throws IOException {
    charter.addShardsBuilder().addReplicas("a");
    OldFiles files = usual(0).file("snapshots/snapshot_6/image", "rotten");
    assertThatThrownBy(this::start).hasMessageContaining("has no other replica");

    files.file("snapshots/snapshot_6/image", "as of 6");
    try (NodeDisk disk = start()) {
      assertThat(stored(disk, 0).last()).isEqualTo(new Position(3, 8));
    }
  }

  @Test
  void aReplicaThatAnEarlyVersionWronglyCondemnedIsTakenBack() throws IOException {
    UnknownFieldSet deep = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 102; depth++) {
      deep =
          UnknownFieldSet.newBuilder()
              .addField(999, UnknownFieldSet.Field.newBuilder().addGroup(deep).build())
              .build();
    }
    for (int group = 0; group < 3; group++) {
      usual(group).entry(3, deep.toByteString()).file("DAMAGED", "");
    }
    DurableFiles.setAside(NodeDisk.folderOf(data, 1));
    old(1).file("REBUILDING", "");
    DurableFiles.setAside(NodeDisk.folderOf(data, 2));
    usual(2);
    usual(3).file("DAMAGED", "");
    usual(4).entry(3, deep.toByteString()).file("DAMAGED", "by a later version");
    try (NodeDisk disk = start()) {
      assertThat(disk.found().values())
          .map(it -> it.stored().last().index())
          .containsExactly(9L, 9L, 8L, 0L, 0L);
      assertThat(data.resolve("shard-1").toFile().list()).containsOnly("replica");
      assertThat(data.resolve("shard-2/replica.damaged")).exists();
    }
  }

  @Test
  void aLogThatALeadersSnapshotHasOvertakenIsDropped() throws IOException {
    usual(0).snapshot(4, 7, "abc");
    usual(1).snapshot(4, 30, "abc");
    try (NodeDisk disk = start()) {
      assertThat(stored(disk, 0).last()).isEqualTo(new Position(4, 7));
      assertThat(stored(disk, 1).last()).isEqualTo(new Position(4, 30));
    }
  }

  @ParameterizedTest
  @CsvSource({"a, 100", "c, 200"})
  void aNodeThatAnOverrideShutOutKeepsTheEarlierHistory(String shutOut, long history)
      throws IOException {
    charter.addOverrides(100).addOverrides(200).addShutOut(shutOut);
    usual(0);
    try (NodeDisk disk = start()) {
      assertThat(stored(disk, 0).state().history()).isEqualTo(history);
      disk.snapshots().verify(disk.snapshots().folderOf(0, history, 6));
    }
  }

  @Test
  void soDoesOneThatHasLearnedOfItsReturnBeforeItConverts() throws IOException {
    charter.addOverrides(200).addOriginsBuilder().setGroup(0);
    usual(0);
    try (NodeDisk disk = start()) {
      assertThat(stored(disk, 0).state().history()).as("The old log's history").isZero();
    }
  }

  @Test
  void oldFilesThatAreCopiedOverAConvertedFolderAreRefused() throws IOException {
    usual(0);
    start().close();
    usual(1);
    assertThatThrownBy(this::start).hasMessageContaining("mixes files");
  }

  @Test
  void theOldFilesAreWholeForAsLongAsAnEarlierVersionCouldStart() throws IOException {
    usual(0);
    usual(1);
    Map<Path, String> before = contents();
    for (int steps = 1; isCutShortAfter(steps) && !isShutOut; steps++) {
      assertThat(contents()).containsAllEntriesOf(before);
      assertThat(data.resolve("log.converted")).doesNotExist();
    }
    assertThat(isShutOut).isTrue();
  }

  @Test
  void aConversionThatFailsLeavesNothingBehind() throws IOException {
    usual(0);
    usual(1);
    Map<Path, String> before = contents();
    Runnable fullDisk =
        () -> {
          if (Files.exists(NodeDisk.folderOf(data, 1).resolveSibling("replica.converted"))) {
            throw new UncheckedIOException(new IOException("No space left on device"));
          }
        };
    Conversion conversion = new Conversion(data, charter.build(), "a", fullDisk);

    assertThatThrownBy(() -> conversion.run(() -> isShutOut = true)).hasMessageContaining("space");

    assertThat(isShutOut).isFalse();
    assertThat(contents()).isEqualTo(before);
  }

  private Map<Path, String> contents() throws IOException {
    Map<Path, String> contents = new HashMap<>();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file, ISO_8859_1));
      }
    }
    return contents;
  }

  private static void assertThatTheMovingShardIsWhole(NodeDisk disk) throws IOException {
    List<NodeId> before = ids("a b " + OldFiles.address('z'));
    Snapshot snapshot = Snapshot.founding(new Position(2, 6), Members.of(before));
    assertThat(stored(disk, 0).state())
        .extracting(
            ReplicaState::term, ReplicaState::vote, ReplicaState::loss, ReplicaState::snapshot)
        .containsExactly(4L, new NodeId("b"), null, snapshot);
    assertThat(disk.read(0, 6, Integer.MAX_VALUE).join())
        .containsExactly(
            new Entry(new Position(2, 6), ByteString.copyFromUtf8(LARGE), null),
            new Entry(
                new Position(3, 7),
                ByteString.EMPTY,
                Members.of(before, List.of(), ids("c"), List.of())),
            new Entry(
                new Position(3, 8),
                ByteString.EMPTY,
                Members.of(ids("a b c"), before, List.of(), List.of())));
    Path files = disk.snapshots().folderOf(0, 0, 6);
    disk.snapshots().verify(files);
    assertThat(files.resolve("image")).hasContent("as of 6");
  }

  private boolean isCutShortAfter(int steps) throws IOException {
    AtomicInteger left = new AtomicInteger(steps);
    Runnable afterStep =
        () -> {
          if (left.decrementAndGet() == 0) {
            throw new CancellationException();
          }
        };
    try {
      new Conversion(data, charter.build(), "a", afterStep).run(() -> isShutOut = true);
      return false;
    } catch (CancellationException cut) {
      return true;
    }
  }

  private NodeDisk start() {
    Conversion.runIfDue(data, charter.build(), "a", () -> isShutOut = true);
    Health health = new Health("a", data.resolve("probe"), () -> new Room(1L << 40, 0, false));
    return NodeDisk.open(data, charter.build(), "a", Optional.empty(), health);
  }

  private OldFiles usual(int group) throws IOException {
    return old(group)
        .vote(4, 'b')
        .snapshot(2, 6, "abc")
        .logFrom(7)
        .entry(3, "seven")
        .entry(3, "eight");
  }

  private OldFiles old(int group) throws IOException {
    return new OldFiles(NodeDisk.folderOf(data, group));
  }

  private static StoredReplica stored(NodeDisk disk, int group) {
    return requireNonNull(disk.found().get(group)).stored();
  }

  private static List<NodeId> ids(String names) {
    return Splitter.on(' ').splitToStream(names).map(NodeId::new).toList();
  }
}
