package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.targets.rocks.NoteFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that come back old or rotten. {@link SnapshotTest} has the empty ones. */
class DamagedDiskTest {
  /** Enough log for several snapshots. */
  private static final int MANY_UPDATES = 2_000;

  private static final String TABLES = ".sst";
  private static final String RECORD_FILES = ".blob";

  private volatile String notes = NoteFolder.OFF;

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(
          spec ->
              TestCluster.outlastingStalls(
                  spec.shards(1)
                      .setting("snapshot_bytes", 32 << 10)
                      .environment(name -> Map.of(NoteFolder.VARIABLE, notes))));

  @ParameterizedTest
  @CsvSource({TABLES + "," + NoteFolder.OFF, RECORD_FILES + "," + NoteFolder.USUAL_PLACE})
  void anOldDiskAndThenADamagedOneAreRebuiltWhileTheOthersServe(String suffix, String notePlace)
      throws IOException {
    notes = notePlace;
    LocalCluster nodes = cluster.processes();
    try (Writers writers = cluster.writers(patients(200)).add(16, cluster.connect())) {
      writers.awaitMore(100);
      nodes.kill("node-2");
      cluster.backUp("node-2");
      comeBack("node-2");
      writers.awaitMore(MANY_UPDATES);

      nodes.kill("node-2");
      cluster.restore("node-2");
      comeBack("node-2");

      nodes.kill("node-3");
      flipABitInEvery(suffix, "node-3");
      writers.awaitMore(100);
      nodes.launch("node-3");
      eventually().until(() -> wasSetAside("node-3"));
      nodes.awaitCaughtUp();

      nodes.kill("node-1");
      writers.awaitMore(100);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @ParameterizedTest
  @ValueSource(strings = {TABLES, RECORD_FILES})
  void aLeaderThatSendsARottenSnapshotFindsOutAndIsRebuiltToo(String suffix) throws IOException {
    LocalCluster nodes = cluster.processes();
    try (Writers writers = cluster.writers(patients(200)).add(16, cluster.connect())) {
      writers.awaitMore(MANY_UPDATES);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
    eventually().until(() -> nodes.leaderOf("any").equals("node-1"));

    // It may be replacing its snapshot just now.
    nodes.pause("node-1");
    flipABitInEvery(suffix, "node-1");
    nodes.resume("node-1");
    nodes.kill("node-3");
    cluster.wipe("node-3");
    nodes.launch("node-3");

    eventually().until(() -> wasSetAside("node-1") && allAreUp());
    assertThat(nodes.process("node-1").log()).content().contains("is damaged", "rebuilds");
    nodes.kill("node-2");
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  private void comeBack(String node) {
    cluster.processes().start(node);
    cluster.processes().awaitCaughtUp();
  }

  private boolean allAreUp() {
    return cluster.status().nodes().stream().allMatch(node -> node.state().equals("up"));
  }

  private boolean wasSetAside(String node) {
    return Files.exists(shardFolder(node).resolve("replica.damaged"));
  }

  private Path shardFolder(String node) {
    return cluster.processes().process(node).data().resolve("shards/shard-0");
  }

  /** In place, since the live tables are links to the same files. */
  private void flipABitInEvery(String suffix, String node) throws IOException {
    try (Stream<Path> files = Files.walk(shardFolder(node).resolve("replica/snapshots"))) {
      List<Path> tables = files.filter(file -> file.toString().endsWith(suffix)).toList();
      assertThat(tables).isNotEmpty();
      Set<Object> flipped = new HashSet<>();
      for (Path table : tables) {
        // Two snapshots may link to one file, and a second flip would mend it.
        if (flipped.add(Files.readAttributes(table, BasicFileAttributes.class).fileKey())) {
          flipABit(table);
        }
      }
    }
  }

  private static void flipABit(Path table) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
      int first = file.read();
      file.seek(0);
      file.write(first ^ 1);
    }
  }
}
