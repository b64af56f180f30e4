package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Formats;
import io.fencepost.protocol.Identity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OneLogStampTest {
  @Test
  void theStampKeepsEarlierVersionsAndTheOtherEngineOutEvenIfTheLogIsLost(@TempDir Path root)
      throws IOException {
    Identity identity = Identity.newBuilder().setFounded(true).build();
    Files.write(root.resolve("stamp"), IdentityFile.encode(identity));
    Path log = Files.createDirectories(root.resolve("shards/log"));
    try (DataFolder folder = DataFolder.lock(root)) {
      folder.shutOutEarlierVersions(folder.readStamp().orElseThrow());
    }
    Files.delete(log);

    for (String name : List.of("stamp", "stamp.copy")) {
      int format = ByteBuffer.wrap(Files.readAllBytes(root.resolve(name))).getInt(Integer.BYTES);
      assertThat(format).isGreaterThan(Formats.NEWEST);
    }
    try (DataFolder folder = DataFolder.lock(root)) {
      assertThat(folder.readStamp()).contains(identity);
      assertThat(folder.usesOneLog()).isTrue();
    }
  }
}
