package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private static final Identity IDENTITY =
      Identity.newBuilder().setMember(Member.newBuilder().setName("a")).setFounded(true).build();

  @TempDir Path root;

  @Test
  void keepsItsStampForTheNextStart() {
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(folder.readStamp()).isEmpty();
      folder.writeStamp(IDENTITY);
    }
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(folder.readStamp()).contains(IDENTITY);
    }
  }

  @Test
  void isForItsOwnerAloneWhetherNewOrOld() throws IOException {
    Path data = root.resolve("new/data");
    DataFolder.lock(data).close();
    assertThat(modeOf(data)).isEqualTo("rwx------");

    openToAll(Files.createDirectory(data.resolve("shards")));
    openToAll(data);
    DataFolder.lock(data).close();
    assertThat(modeOf(data)).isEqualTo("rwx------");
  }

  @Test
  void closesOnlyItsOwnPartsOfAFolderThatHoldsOtherThings() throws IOException {
    for (String name : List.of("", "theirs", "shards", "set-aside-1")) {
      openToAll(Files.createDirectories(root.resolve(name)));
    }
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(modeOf(root)).isEqualTo("rwxr-xr-x");
      assertThat(modeOf(root.resolve("theirs"))).isEqualTo("rwxr-xr-x");
      assertThat(modeOf(root.resolve("set-aside-1"))).isEqualTo("rwx------");
      assertThat(modeOf(folder.setShardsAside())).isEqualTo("rwx------");
      assertThat(modeOf(folder.shards())).isEqualTo("rwx------");
    }
  }

  private static void openToAll(Path folder) throws IOException {
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  private static String modeOf(Path folder) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder));
  }

  @Test
  void cannotBeLockedTwice() {
    DataFolder held = DataFolder.lock(root);
    assertThatThrownBy(() -> DataFolder.lock(root)).hasMessageContaining("in use");
    held.close();
  }

  @Test
  void noticesEveryFlippedBitAndEveryTruncationOfAStamp() {
    byte[] stamp = IdentityFile.encode(IDENTITY);
    for (int bit = 0; bit < stamp.length * 8; bit++) {
      byte[] damaged = stamp.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(IdentityFile.decode(damaged)).isEmpty();
      assertThat(IdentityFile.decode(Arrays.copyOf(stamp, bit / 8))).isEmpty();
    }
  }

  @Test
  void setsShardsAsideWithoutOverwritingEarlierOnes() throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      Files.writeString(folder.shards().resolve("file"), "first");
      Path first = folder.setShardsAside();
      Files.writeString(folder.shards().resolve("file"), "second");
      Path second = folder.setShardsAside();

      assertThat(first.resolve("file")).hasContent("first");
      assertThat(second.resolve("file")).hasContent("second");
      assertThat(folder.hasShards()).isFalse();
    }
  }
}
