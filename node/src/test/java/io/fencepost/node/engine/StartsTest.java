package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;

import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.convert.MarkFile;
import io.fencepost.protocol.ReplicaMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartsTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  @TempDir Path root;
  private LocalEngines nodes;

  @BeforeEach
  void foundAndKeepCopies() throws IOException {
    nodes = new LocalEngines(root, "a", "b", "c");
    nodes.commit("one");
    ALL.forEach(node -> nodes.awaitWords(node, "one"));
    for (String node : ALL) {
      nodes.stop(node);
      Files.createDirectory(nodes.notesOf(node));
      copy(root.resolve(node), root.resolve(node + ".old"));
    }
    ALL.forEach(nodes::start);
    nodes.commit("two");
    for (String node : ALL) {
      nodes.awaitWords(node, "one", "two");
      nodes.hostOn(node).awaitSync();
    }
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void twoReplicasRestartWithoutTheThirdUntilOneReboots() throws IOException {
    commitThreeOnAAndBAndStop();
    DurableFiles.deleteTree(nodes.notesOf("b"));
    List.of("a", "b").forEach(nodes::start);
    eventually().until(() -> nodes.report("b").getWaitingForList().equals(List.of("c")));
  }

  @Test
  void oneOldDiskWaitsForTheReplicaThatHasTheWriteAndThenHeals() throws IOException {
    commitThreeOnAAndBAndStop();
    restoreOldDisk("b");
    List.of("b", "c").forEach(nodes::start);
    eventually().until(() -> nodes.report("b").getWaitingForList().equals(List.of("a")));

    nodes.start("a");
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two", "three"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "log", "shard-0"})
  void anOldDiskAndOneThatIsOldOrLacksAPartWaitForAnOperator(String harm) throws IOException {
    commitThreeOnAAndBAndStop();
    restoreOldDisk("b");
    if (harm.equals("old")) {
      restoreOldDisk("a");
    } else {
      DurableFiles.deleteTree(root.resolve("a").resolve(harm));
    }
    ALL.forEach(nodes::start);
    eventually()
        .failFast("went on", () -> ALL.stream().anyMatch(node -> nodes.on(node).ledTerm != 0))
        .until(() -> nodes.report("b").getLostDisksList().equals(List.of("a", "b")));
  }

  @Test
  void foundersThatWereConvertedBeforeTheirFirstElectionHoldIt() throws IOException {
    ALL.forEach(nodes::stop);
    ReplicaMark.Builder founders = ReplicaMark.newBuilder();
    ALL.forEach(
        node ->
            founders.addMembersBuilder().setAddress(nodes.member(node).getReplicationAddress()));
    for (String node : ALL) {
      nodes.wipe(node);
      DurableFiles.deleteTree(nodes.notesOf(node));
      Path log = Files.createDirectories(nodes.folderOn(node).resolve("log"));
      MarkFile.write(log.resolveSibling("FOUNDER"), founders.build());
      nodes.start(node);
    }
    nodes.commit("first");
    ALL.forEach(node -> nodes.awaitWords(node, "first"));
  }

  private void commitThreeOnAAndBAndStop() {
    nodes.stop("c", "a", "b");
    List.of("a", "b").forEach(nodes::start);
    nodes.commit("three");
    nodes.stop("a", "b");
  }

  private void restoreOldDisk(String node) throws IOException {
    nodes.wipe(node);
    Files.move(root.resolve(node + ".old"), root.resolve(node));
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
