package io.fencepost.node.convert;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.protocol.Charter;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stored clusters were at rest, so this converts what the first engine wrote during a move. */
class ConvertedMoveTest {
  @TempDir Path root;

  @Test
  void learnersJointConfigurationsAndTombstonesCarryOver() throws IOException {
    StoredReplica removed = convert("c");
    assertThat(removed.isTombstoneOf(new NodeId("c"))).isTrue();
    assertThat(removed.state().settled().members()).hasToString("[a, b, d]");
    assertThat(convert("a").configurations())
        .map(it -> it.members().toString())
        .endsWith("[a, b] from [a, b, d] learners [c]");
  }

  private StoredReplica convert(String node) throws IOException {
    Path data = root.resolve(node);
    Path replica = Files.createDirectories(data.resolve("shard-7")).resolve("replica");
    Charter charter;
    try (FileSystem zip = FileSystems.newFileSystem(Path.of("../lab/fixtures/mid-move.zip"))) {
      charter = Charter.parseFrom(Files.readAllBytes(zip.getPath("charter")));
      for (Path file : MoreFiles.fileTraverser().breadthFirst(zip.getPath(node))) {
        Files.copy(file, replica.resolve(zip.getPath(node).relativize(file).toString()));
      }
    }
    Conversion.runIfDue(data, charter, node, () -> {});
    Health health = new Health(node, root.resolve("probe"), () -> new Room(1L << 40, 0, false));
    try (NodeDisk disk = NodeDisk.open(data, charter, node, Optional.empty(), health)) {
      return requireNonNull(disk.found().get(7)).stored();
    }
  }
}
