package io.fencepost.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StampCopyTest {
  @TempDir Path root;

  @Test
  void eitherCopyMayBeDamagedInTurn() throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      folder.writeStamp(founded(1));
      for (String name : new String[] {"stamp", "stamp.copy", "stamp"}) {
        flipBit(name);
        assertThat(folder.readStamp()).as("what a damaged %s leaves", name).contains(founded(1));
        folder.mendStamp(founded(1));
      }
    }
  }

  @Test
  void aCopyThatAnEarlierVersionLeftBehindLosesAndIsRenewed() throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      folder.writeStamp(founded(1));
      Files.write(root.resolve("stamp"), IdentityFile.encode(founded(2)));

      folder.mendStamp(folder.readStamp().orElseThrow());

      flipBit("stamp");
      assertThat(folder.readStamp()).contains(founded(2));
    }
  }

  @Test
  void noCopyLetsANodeFoundItsShardsAgain() throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      folder.writeStamp(founded(1).toBuilder().setFounded(false).build());
      flipBit("stamp");
      assertThat(folder.readStamp()).isEmpty();
    }
  }

  private static Identity founded(long version) {
    return Identity.newBuilder()
        .setFounded(true)
        .setCharter(Charter.newBuilder().setVersion(version))
        .build();
  }

  private void flipBit(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(root.resolve(name));
    bytes[0] ^= 1;
    Files.write(root.resolve(name), bytes);
  }
}
