package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.node.disk.NodeDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScrubberTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuietReplicaWhoseLogOrSnapshotHasRottedIsRebuilt(boolean inLog) throws IOException {
    try (LocalEngines nodes = new LocalEngines(root, "a", "b", "c")) {
      nodes.commit("first");
      String follower = nodes.followers().get(0);
      nodes.awaitWords(follower, "first");
      Path snapshot = nodes.snapshot(follower);
      nodes.commit("second");
      nodes.awaitWords(follower, "first", "second");
      ReplicaHost host = nodes.hostOn(follower);
      host.awaitSync();
      Scrubber.scrub(host);
      assertThat(host.isStopped()).as("while it is sound").isFalse();

      Words before = nodes.on(follower);
      rot(inLog ? NodeDisk.logIn(root.resolve(follower)) : snapshot, inLog ? "second" : "first");
      Scrubber.scrub(host);

      eventually().until(() -> nodes.on(follower) != before);
      nodes.commit("third");
      nodes.awaitWords(follower, "first", "second", "third");
    }
  }

  @Test
  void aSoleReplicaGoesOnAndSavesItsStateAnew() throws IOException {
    try (LocalEngines nodes = new LocalEngines(root, "a")) {
      nodes.commit("first");
      rot(nodes.snapshot("a"), "first");
      nodes.commit("second");
      ReplicaHost host = nodes.hostOn("a");
      long rotten = host.snapshotIndex();

      Scrubber.scrub(host);

      eventually().until(() -> host.snapshotIndex() > rotten);
      host.awaitSync();
      nodes.stop("a");
      nodes.start("a");
      nodes.awaitWords("a", "first", "second");
    }
  }

  private static void rot(Path folder, String word) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      String content = Files.readString(file, ISO_8859_1);
      if (content.contains(word)) {
        Files.writeString(
            file, content.replace(word, "?".repeat(word.length())), ISO_8859_1, WRITE);
      }
    }
  }
}
