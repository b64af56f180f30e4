package io.fencepost.targets.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class NoteFolderTest {
  static class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of(NoteFolder.USUAL_PLACE), "note-folder-test");
    }
  }

  @TempDir(factory = InMemory.class)
  Path place;

  @TempDir Path cluster;

  @Test
  void eachDataFolderHasAPrivateOneUntilItIsForgotten() throws IOException {
    Path one = prepare(cluster.resolve("one"));
    assertThat(prepare(cluster.resolve("other"))).isNotEqualTo(one);
    assertThat(prepare(cluster.resolve("./one"))).isEqualTo(one);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(one.getParent())))
        .isEqualTo("rwx------");
    NoteFolder.forget(place.toString(), cluster.resolve("one"));
    assertThat(one).doesNotExist();
  }

  @Test
  void thoseOfADeletedClusterAreSweptButNotThoseOfANodeInMidRestore() throws IOException {
    Path deleted = prepare(cluster.resolve("gone/data"));
    Path restoring = prepare(cluster.resolve("missing"));
    prepare(cluster.resolve("starting"));
    assertThat(deleted).doesNotExist();
    assertThat(restoring).exists();
  }

  @Test
  void thereIsNoneWhereABackupCouldReach() {
    assertThat(NoteFolder.prepare("/usr", cluster)).as("on a disk").isEmpty();
    assertThat(NoteFolder.prepare(place.toString(), place)).as("in the data folder").isEmpty();
    assertThat(NoteFolder.prepare(place + "/missing", cluster)).isEmpty();
    assertThat(NoteFolder.prepare(NoteFolder.OFF, cluster)).isEmpty();
  }

  @Test
  void thereIsNoneWhereAnotherUserCouldReach() throws IOException {
    Path users = prepare(cluster).getParent();
    Files.setAttribute(users, "unix:mode", 0770);
    assertThat(NoteFolder.prepare(place.toString(), cluster)).as("open to others").isEmpty();

    Files.setAttribute(users, "unix:mode", 0700);
    Files.setAttribute(place, "unix:mode", 0777);
    assertThat(NoteFolder.prepare(place.toString(), cluster)).as("can be renamed").isEmpty();

    Files.setAttribute(place, "unix:mode", 01777);
    assertThat(NoteFolder.prepare(place.toString(), cluster)).isPresent();
    Files.createSymbolicLink(users, Files.move(users, place.resolve("elsewhere")));
    assertThat(NoteFolder.prepare(place.toString(), cluster)).as("a link").isEmpty();
  }

  private Path prepare(Path data) {
    return NoteFolder.prepare(place.toString(), data).orElseThrow();
  }
}
