package io.fencepost.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.node.fitness.SpareTime;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardCopy;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupFolderTest {
  private static final Charter CLUSTER =
      Charter.newBuilder().setClusterId("a").setFoundingId(1).build();
  private static final HashRange ALL = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  @TempDir Path root;
  private final List<String> flaws = new CopyOnWriteArrayList<>();

  @Test
  void aLaterBackupCopiesOnlyWhatIsNewOrDamagedAndDropsWhatIsGone() throws IOException {
    assertThat(take(CLUSTER, "kept", "rotten", "gone")).containsExactly("kept", "rotten", "gone");
    Files.writeString(fileOf("rotten"), "ROTTEN");

    assertThat(take(CLUSTER, "kept", "rotten", "new")).containsExactly("rotten", "new");
    assertThat(contentsOf(root)).containsOnly("kept", "rotten", "new");
    assertThat(fileOf("gone")).doesNotExist();
  }

  @Test
  void onlyItsOwnerMayReadIt() throws IOException {
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
    take(CLUSTER, "record");

    try (Stream<Path> all = Files.walk(root)) {
      for (Path path : all.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .endsWith("------");
      }
    }
  }

  @Test
  void anyChangedByteAndAnyShortOrMissingFileIsNamed() throws IOException {
    take(CLUSTER, "record");
    for (Path file : List.of(root.resolve("manifest"), fileOf("record"))) {
      byte[] sound = Files.readAllBytes(file);
      for (int at = 0; at < sound.length; at++) {
        byte[] flipped = sound.clone();
        flipped[at] ^= 1;
        for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
          Files.write(file, damaged);
          assertThatThrownBy(() -> contentsOf(root))
              .hasMessageContainingAll("damaged", file.toString());
        }
      }
      Files.write(file, sound);
    }
    Files.delete(fileOf("record"));
    assertThatThrownBy(() -> contentsOf(root)).hasMessageContaining("is missing");
  }

  @Test
  void oneThatIsCutShortIsUnfinishedOrLeavesTheLastWhole() throws IOException {
    cutShort();
    assertThatThrownBy(() -> contentsOf(root)).hasMessageContaining("unfinished");

    take(CLUSTER, "record");
    cutShort();
    assertThat(contentsOf(root)).containsOnly("record");
  }

  @Test
  void itReplacesNeitherAnotherClustersBackupNorOtherFiles() throws IOException {
    take(CLUSTER, "record");
    assertThatThrownBy(
            () -> take(CLUSTER.toBuilder().setFoundingId(2).build(), "empty"),
            "a new cluster at the old addresses")
        .hasMessageContaining("another cluster");
    Files.writeString(root.resolve("notes.txt"), "");
    assertThatThrownBy(() -> take(CLUSTER, "later")).hasMessageContaining("other files");

    assertThat(contentsOf(root)).containsOnly("record");
  }

  @Test
  void theLastBackupBeforeAnOverrideStays() throws IOException {
    Charter overridden = CLUSTER.toBuilder().addOverrides(7).build();
    take(CLUSTER, "lost");
    take(overridden, "older");
    take(overridden, "later");

    assertThat(contentsOf(root)).containsOnly("later");
    assertThat(contentsOf(root.resolve("manifest.before-override-7"))).containsOnly("lost");
  }

  @Test
  void aStateFromBeforeTheLastOverrideReplacesNoBackup() throws IOException {
    Charter once = CLUSTER.toBuilder().addOverrides(7).build();
    take(CLUSTER, "first");
    take(once, "second");
    take(once.toBuilder().addOverrides(9).build(), "third");

    for (Charter older : List.of(CLUSTER, once)) {
      assertThatThrownBy(() -> take(older, "old")).hasMessageContaining("earlier copies");
    }
    assertThat(contentsOf(root)).containsOnly("third");
    assertThat(contentsOf(root.resolve("manifest.before-override-7"))).containsOnly("first");
  }

  @Test
  void aStateThatLacksSomeOfTheLastBackupDoesNotReplaceIt() throws IOException {
    takeOf(reign(1, 11, 50), reign(2, 22, 9));
    byte[] newer = Files.readAllBytes(root.resolve("manifest"));

    for (NamedReign[] older :
        new NamedReign[][] {
          {reign(1, 11, 50)},
          {reign(1, 11, 50), reign(2, 22, 8), reign(3, 33, 900)},
          {reign(1, 11, 50), reign(2, 23, 900)}
        }) {
      assertThatThrownBy(() -> takeOf(older)).hasMessageContaining("earlier copies of its disks");
      assertThat(root.resolve("manifest")).hasBinaryContent(newer);
    }
    takeOf(reign(1, 11, 50), reign(2, 22, 9), reign(3, 33, 1));
    assertThat(Files.readAllBytes(root.resolve("manifest"))).isNotEqualTo(newer);
  }

  @Test
  void aReadersFilesStayUntilItHasEnded() throws IOException {
    take(CLUSTER, "first");
    try (BackupReader reader = BackupReader.open(root)) {
      take(CLUSTER, "second");
      assertThat(reader.pieces().get(0).files().get("first")).hasContent("first");
    }
    take(CLUSTER, "second");
    assertThat(fileOf("first")).doesNotExist();
  }

  @Test
  void aFolderHasOneWriter() throws IOException {
    try (BackupWriter first = open()) {
      first.begin(CLUSTER);
      assertThatThrownBy(() -> take(CLUSTER, "second")).hasMessageContaining("Another command");
    }
  }

  @Test
  void whereAShardHasSplitTheLaterCopyWinsAndAGapIsNoBackup() throws IOException {
    HashRange lower = ALL.toBuilder().setUntil(5).build();
    Cover<String> cover = new Cover<>();
    cover.put(lower, "parent");
    assertThat(cover.isWhole()).isFalse();
    cover.put(ALL.toBuilder().setFrom(3).build(), "child");
    assertThat(cover.isWhole()).isTrue();
    assertThat(cover.<String>pieces((range, copy) -> copy + range.getFrom()))
        .containsExactly("parent0", "child3");

    try (BackupWriter writer = open()) {
      writer.begin(CLUSTER);
      List<ShardCopy> half = List.of(ShardCopy.newBuilder().setRange(lower).build());
      assertThatThrownBy(() -> writer.finish(0, CLUSTER, half)).hasMessageContaining("every key");
    }
    assertThat(root.resolve("manifest")).doesNotExist();
  }

  @Test
  void aWriterThatGoesOnMendsWhatRotsWithoutAChangeOfItsTime() throws IOException {
    try (BackupWriter writer = open()) {
      take(writer, CLUSTER, "kept", "rotten");
      rot(fileOf("rotten"));
      rot(root.resolve("manifest"));

      assertThat(take(writer, CLUSTER, "kept", "rotten")).containsExactly("rotten");
    }
    assertThat(contentsOf(root)).containsOnly("kept", "rotten");
    assertThat(flaws).hasSize(2).allMatch(flaw -> flaw.endsWith("fails its checksum"));
  }

  @Test
  void aLargeBackupIsReadInTurnsWithinAnHourAndAtOnceWhereAReaderFoundDamage() throws IOException {
    BackupFolder folder = new BackupFolder(root);
    Files.createDirectory(folder.files());
    List<BackupFile> files = new ArrayList<>();
    for (int n = 0; n < 60; n++) {
      // Each is far shorter than it is listed, so each reading of it tells of a flaw.
      files.add(BackupFile.newBuilder().setSha256("" + n).setBytes(1L << 30).build());
      Files.setLastModifiedTime(
          Files.createFile(folder.pathOf(files.get(n))), FileTime.fromMillis(0));
    }
    AtomicLong nanos = new AtomicLong();
    FileChecks checks = new FileChecks(folder, nanos::get, flaws::add);
    files.forEach(checks::noteSound);
    for (int round = 1; round <= 20; round++) {
      nanos.addAndGet(TimeUnit.MINUTES.toNanos(3));
      checks.review(files);
      assertThat(flaws).hasSize(3 * round).doesNotHaveDuplicates();
    }

    files.forEach(checks::noteSound);
    FileChecks.doubt(folder.pathOf(files.get(42)));
    assertThat(checks.isSound(files.get(41))).isTrue();
    assertThat(checks.isSound(files.get(42))).isFalse();
  }

  @Test
  void aReaderTellsTheWriterOfDamage() throws IOException {
    take(CLUSTER, "rotten");
    Files.setLastModifiedTime(fileOf("rotten"), FileTime.fromMillis(0));
    rot(fileOf("rotten"));

    assertThatThrownBy(() -> contentsOf(root)).hasMessageContaining("damaged");
    assertThat(Files.getLastModifiedTime(fileOf("rotten")).toMillis()).isPositive();
  }

  @Test
  void theFoldersFilesAreReadBeforeAnyShardIsBorrowed() throws IOException {
    take(CLUSTER, "rotten");
    rot(fileOf("rotten"));
    try (BackupWriter writer = open()) {
      writer.begin(CLUSTER);
      assertThat(flaws).hasSize(1);
    }
  }

  @Test
  void aManifestThatWasNeverSeenSoundStaysUntilAnOperatorDeletesIt() throws IOException {
    take(CLUSTER, "record");
    rot(root.resolve("manifest"));
    try (BackupWriter writer = open()) {
      assertThatThrownBy(() -> take(writer, CLUSTER, "later"))
          .hasMessageContainingAll("manifest fails its checksum", "Delete that file");
      assertThat(fileOf("record")).exists();

      Files.delete(root.resolve("manifest"));
      take(writer, CLUSTER, "later");
    }
    assertThat(contentsOf(root)).containsOnly("later");
  }

  @Test
  void aWriterStopsOnceItsFolderHasBeenMovedAndLeavesItsSuccessorAlone(@TempDir Path elsewhere)
      throws IOException {
    try (BackupWriter writer = open()) {
      take(writer, CLUSTER, "monday");
      writer.begin(CLUSTER);
      List<ShardCopy> late = List.of(add(writer, new ArrayList<>(), "late"));
      Path moved = Files.move(root, elsewhere.resolve("monday"));

      assertThatIllegalArgumentException().isThrownBy(() -> writer.begin(CLUSTER));
      assertThat(root).doesNotExist();
      take(CLUSTER, "tuesday");
      assertThatThrownBy(() -> writer.finish(0, CLUSTER, late)).hasMessageContaining("was moved");
      assertThat(contentsOf(root)).containsOnly("tuesday");
      assertThat(contentsOf(moved)).containsOnly("monday");
    }
  }

  @Test
  void aSmallFileThatChangesOnItsWayIsRefused(@TempDir Path lent) throws IOException {
    try (Loans loans = new Loans(lent, "node-1", new SpareTime(System::nanoTime));
        BackupWriter writer = open()) {
      ByteString image = ShardImage.newBuilder().setTimeMs(4).build().toByteString();
      ByteString changed = ShardImage.newBuilder().setTimeMs(5).build().toByteString();
      ShardCopy copy =
          loans.lend(folder -> write(folder.resolve(SnapshotImage.FILE), image)).getCopy();
      writer.begin(CLUSTER);

      assertThatThrownBy(() -> writer.add(copy, (name, offset) -> changed))
          .hasMessageContaining("shard-image was damaged on the way");
      assertThat(writer.add(copy, (name, offset) -> image)).isEqualTo(copy);
    }
  }

  private static void write(Path file, ByteString content) {
    try {
      Files.write(file, content.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void rot(Path file) throws IOException {
    FileTime written = Files.getLastModifiedTime(file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[0] ^= 1;
    Files.setLastModifiedTime(Files.write(file, bytes), written);
  }

  private BackupWriter open() throws IOException {
    return BackupWriter.open(root, flaws::add);
  }

  /** Each file holds its name. Returns those that were copied. */
  private List<String> take(Charter cluster, String... files) throws IOException {
    try (BackupWriter writer = open()) {
      return take(writer, cluster, files);
    }
  }

  private static List<String> take(BackupWriter writer, Charter cluster, String... files)
      throws IOException {
    List<String> copied = new ArrayList<>();
    writer.begin(cluster);
    writer.finish(0, cluster, List.of(add(writer, copied, files)));
    return copied;
  }

  private void takeOf(NamedReign... reigns) throws IOException {
    LineageImage.Builder past = LineageImage.newBuilder().addAllReigns(List.of(reigns));
    ByteString image = ShardImage.newBuilder().setLineage(past).build().toByteString();
    ShardCopy.Builder lent = ShardCopy.newBuilder().setRange(ALL);
    lent.addFilesBuilder()
        .setName(SnapshotImage.FILE)
        .setBytes(image.size())
        .setOrigin(UUID.randomUUID().toString());
    try (BackupWriter writer = open()) {
      writer.begin(CLUSTER);
      writer.finish(0, CLUSTER, List.of(writer.add(lent.build(), (name, offset) -> image)));
    }
  }

  private static NamedReign reign(long number, long name, long entries) {
    return NamedReign.newBuilder().setNumber(number).setName(name).setEntries(entries).build();
  }

  private void cutShort() throws IOException {
    try (BackupWriter writer = open()) {
      writer.begin(CLUSTER);
      add(writer, new ArrayList<>(), "half");
    }
  }

  private static ShardCopy add(BackupWriter writer, List<String> copied, String... files)
      throws IOException {
    ShardCopy.Builder lent = ShardCopy.newBuilder().setRange(ALL);
    for (String name : files) {
      lent.addFilesBuilder().setName(name).setBytes(name.length());
    }
    return writer.add(
        lent.build(),
        (name, offset) -> {
          copied.add(name);
          return ByteString.copyFromUtf8(name);
        });
  }

  private Path fileOf(String content) {
    return root.resolve("files").resolve(Hashing.sha256().hashString(content, UTF_8).toString());
  }

  private static Set<String> contentsOf(Path backup) throws IOException {
    try (BackupReader reader = BackupReader.open(backup)) {
      Map<String, Path> files = reader.pieces().get(0).files();
      files.forEach((name, file) -> assertThat(file).hasContent(name));
      return files.keySet();
    }
  }
}
