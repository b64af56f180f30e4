package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.convert.MarkFile;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.raft.Position;
import io.fencepost.raft.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartsTest {
  private static final List<String> ALL = List.of("a", "b", "c");
  private static final Duration A_WHILE = Duration.ofSeconds(2);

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
    withNoLeader().until(() -> nodes.report("b").getLostDisksList().equals(List.of("a", "b")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDiskThatIsPutBackIsTrustedAfterStartsOnACopyOrOnNothing(boolean onACopy)
      throws IOException {
    commitThreeOnAAndBAndStop();
    Path own = Files.move(root.resolve("a"), root.resolve("a.own"));
    if (onACopy) {
      Files.move(root.resolve("a.old"), root.resolve("a"));
    }
    nodes.wipe("b");
    List.of("b", "c").forEach(nodes::start);
    for (int starts = 0; starts < 2; starts++) {
      nodes.start("a");
      withNoLeader().until(() -> nodes.report("a").getLostDisksList().equals(List.of("a", "b")));
      nodes.stop("a");
    }

    nodes.wipe("a");
    Files.move(own, root.resolve("a"));
    nodes.start("a");

    assertThat(nodes.hostOn("a").status().role())
        .as("the disk that was put back")
        .isNotEqualTo(Role.RECOVERING);
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two", "three"));
  }

  @Test
  void butNotOnceTheCopyHasTakenPart() throws IOException {
    nodes.stop("a");
    Path own = Files.move(root.resolve("a"), root.resolve("a.own"));
    Files.move(root.resolve("a.old"), root.resolve("a"));
    nodes.start("a");
    nodes.awaitWords("a", "one", "two");
    eventually().until(() -> nodes.hostOn("a").status().sound());
    ALL.forEach(nodes::stop);

    nodes.wipe("a");
    Files.move(own, root.resolve("a"));
    List.of("a", "c").forEach(nodes::start);

    assertThat(nodes.hostOn("a").status().role())
        .as("the disk that was put back")
        .isEqualTo(Role.RECOVERING);
    nodes.start("b");
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two"));
  }

  @Test
  void afterAFailedSyncTheNoteVouchesForNothing() {
    nodes.stop("c");
    nodes.healthOf("b").latch().trip("A sync failed", new IOException("planted"));
    nodes.stop("b");
    nodes.start("b");
    eventually().until(() -> nodes.report("b").getWaitingForList().equals(List.of("c")));
  }

  @Test
  void twoOldDisksWaitEvenIfTheirMachinesThenReboot() throws IOException {
    commitThreeOnAAndBAndStop();
    restoreOldDisk("a");
    restoreOldDisk("b");
    ALL.forEach(nodes::start);
    for (String node : List.of("a", "b")) {
      withNoLeader().until(() -> nodes.report(node).getLostDisksList().equals(List.of("a", "b")));
    }

    for (String node : ALL) {
      nodes.stop(node);
      reboot(node);
    }
    ALL.forEach(nodes::start);
    withNoLeader()
        .during(A_WHILE)
        .until(() -> nodes.report("b").getLostDisksList().equals(List.of("a", "b")));
  }

  @Test
  void twoOldDisksHealIfTheThirdHasAllThatTheyHad() throws IOException {
    List<String> followers = nodes.followers();
    followers.forEach(nodes::stop);
    ALL.forEach(nodes::stop);
    for (String node : followers) {
      restoreOldDisk(node);
    }
    ALL.forEach(nodes::start);
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two"));
  }

  @Test
  void aFloorOutlivesTheProcessThatLearnedIt() throws IOException {
    commitThreeOnAAndBAndStop();
    reboot("a");
    reboot("b");
    restoreOldDisk("b");
    // It answers the guard, and takes no other part.
    Words held = new Words();
    held.mark = new Position(1_000, 1_000);
    nodes.start("a", held, false);
    List.of("b", "c").forEach(nodes::start);
    withNoLeader().until(() -> nodes.hostOn("b").status().role() != Role.RECOVERING);
    nodes.stop("a", "b");

    nodes.start("b");
    withNoLeader()
        .during(A_WHILE)
        .until(() -> nodes.report("b").getWaitingForList().equals(List.of("a")));
    nodes.start("a");
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two", "three"));
  }

  @Test
  void aMachineThatIsSetBackWithItsNotesIsToldSoByItsPeer() throws IOException {
    nodes.stop("a", "b");
    DurableFiles.deleteTree(root.resolve("b.old"));
    copy(root.resolve("b"), root.resolve("b.old"));
    // Not beside the notes, where a node looks for those of its other data folders.
    Path memory = Files.createDirectory(root.resolve("snapshot")).resolve("memory");
    copy(nodes.notesOf("b"), memory);
    nodes.start("b");
    // With a down, this note changes only when b and c exchange higher numbers.
    Set<ByteString> echoes = new HashSet<>();
    Path note = nodes.notesOf("b").resolve("node");
    eventually()
        .until(
            () -> echoes.add(ByteString.copyFrom(Files.readAllBytes(note))) && echoes.size() > 10);
    commitThreeOnAAndBAndStop();

    restoreOldDisk("b");
    DurableFiles.deleteTree(nodes.notesOf("b"));
    Files.move(memory, nodes.notesOf("b"));
    List.of("b", "c").forEach(nodes::start);
    withNoLeader().until(nodes.healthOf("b").latch()::isTripped);

    nodes.stop("b");
    nodes.start("b");
    withNoLeader().until(() -> nodes.report("b").getWaitingForList().equals(List.of("a")));
    nodes.start("a");
    ALL.forEach(node -> nodes.awaitWords(node, "one", "two", "three"));
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    nodes.stop("a");
    int port = HostAndPort.fromString(nodes.member("a").getReplicationAddress()).getPort();
    try (ServerSocket squatter = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> nodes.start("a"))
          .hasMessageContaining(":" + squatter.getLocalPort());
    }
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

  private ConditionFactory withNoLeader() {
    return eventually()
        .failFast("went on", () -> ALL.stream().anyMatch(node -> nodes.on(node).ledTerm != 0));
  }

  private void reboot(String node) throws IOException {
    DurableFiles.deleteTree(nodes.notesOf(node));
    Files.createDirectory(nodes.notesOf(node));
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
