package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
  void cannotBeLockedTwice() {
    DataFolder held = DataFolder.lock(root);
    assertThatThrownBy(() -> DataFolder.lock(root)).hasMessageContaining("in use");
    held.close();
  }

  @Test
  void noticesEveryFlippedBitAndEveryTruncationOfAStamp() {
    byte[] stamp = Stamp.encode(IDENTITY);
    for (int bit = 0; bit < stamp.length * 8; bit++) {
      byte[] damaged = stamp.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(Stamp.decode(damaged)).isEmpty();
      assertThat(Stamp.decode(Arrays.copyOf(stamp, bit / 8))).isEmpty();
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
