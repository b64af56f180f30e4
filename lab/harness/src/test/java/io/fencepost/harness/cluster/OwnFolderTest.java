package io.fencepost.harness.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnFolderTest {
  private static final int NOBODY = 65_534;

  @TempDir Path shared;
  private Path folder;

  @BeforeEach
  void makeAFolderAsAnEarlierVersionDid() throws IOException {
    Files.setAttribute(shared, "unix:mode", 01777);
    folder = shared.resolve("fencepost");
    setMode(Files.createDirectories(folder.resolve("config")), "rwxr-xr-x");
    setMode(folder, "rwxr-xr-x");
    setMode(Files.writeString(folder.resolve("cluster.json"), "{}"), "rw-r--r--");
    setMode(Files.writeString(folder.resolve("config/node-1.args"), ""), "rw-r--r--");
  }

  @Test
  void anOldFolderOpensAndANewOneIsPrivate() throws IOException {
    assertThat(LocalCluster.open(folder).nodes()).isEmpty();

    OwnFolder.claim(shared.resolve("new"));
    assertThat(Files.getPosixFilePermissions(shared.resolve("new")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void whatOthersCanSwapIsRefused() throws IOException {
    setMode(shared, "rwxrwxrwx");

    assertThatThrownBy(() -> LocalCluster.open(folder)).hasMessageContaining("swapped");
    assertThatThrownBy(() -> OwnFolder.claim(folder.resolve("deeper")))
        .hasMessageContaining("swapped");
  }

  @Test
  void anEmptyOneThatWasMadeByHandStillOpensAfterALaxUmask() throws IOException {
    Path byHand = Files.createDirectory(shared.resolve("by-hand"));
    setMode(byHand, "rwxr-xr-x");

    OwnFolder.claim(byHand);
    setMode(Files.writeString(byHand.resolve("cluster.json"), "{}"), "rw-rw-rw-");

    assertThat(LocalCluster.open(byHand).nodes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cluster.json", "config", "config/node-1.args"})
  void whatOthersCanWriteIsRefused(String name) throws IOException {
    setMode(folder.resolve(name), "rwxrwxrwx");

    assertThatThrownBy(() -> LocalCluster.open(folder)).hasMessageContaining("by other users");
    assertThatThrownBy(() -> OwnFolder.claim(folder)).hasMessageContaining("by other users");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "cluster.json", "config", "config/node-1.args", "../link"})
  void whatIsAnothersIsRefused(String name) throws IOException {
    Path link = Files.createSymbolicLink(shared.resolve("link"), folder);
    if (Files.getAttribute(shared, "unix:uid").equals(0)) {
      Files.setAttribute(folder.resolve(name), "unix:uid", NOBODY, NOFOLLOW_LINKS);
    } else {
      // Only root can give a file away, but everyone can point at one of root's.
      Files.createSymbolicLink(folder.resolve("config/node-2.args"), Path.of("/etc/passwd"));
    }

    assertThatThrownBy(() -> LocalCluster.open(link)).hasMessageContaining("another user");
  }

  private static void setMode(Path path, String mode) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }
}
