package io.fencepost.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardCopy;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupFolderTest {
  private static final Charter CLUSTER =
      Charter.newBuilder().setClusterId("a").setFoundingId(1).build();
  private static final HashRange ALL = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  @TempDir Path root;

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
    try (BackupWriter first = BackupWriter.open(root)) {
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

    try (BackupWriter writer = BackupWriter.open(root)) {
      writer.begin(CLUSTER);
      List<ShardCopy> half = List.of(ShardCopy.newBuilder().setRange(lower).build());
      assertThatThrownBy(() -> writer.finish(0, CLUSTER, half)).hasMessageContaining("every key");
    }
    assertThat(root.resolve("manifest")).doesNotExist();
  }

  /** Each file holds its name. Returns those that were copied. */
  private List<String> take(Charter cluster, String... files) throws IOException {
    List<String> copied = new ArrayList<>();
    try (BackupWriter writer = BackupWriter.open(root)) {
      writer.begin(cluster);
      writer.finish(0, cluster, List.of(add(writer, copied, files)));
    }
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
    try (BackupWriter writer = BackupWriter.open(root)) {
      writer.begin(CLUSTER);
      writer.finish(0, CLUSTER, List.of(writer.add(lent.build(), (name, offset) -> image)));
    }
  }

  private static NamedReign reign(long number, long name, long entries) {
    return NamedReign.newBuilder().setNumber(number).setName(name).setEntries(entries).build();
  }

  private void cutShort() throws IOException {
    try (BackupWriter writer = BackupWriter.open(root)) {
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
