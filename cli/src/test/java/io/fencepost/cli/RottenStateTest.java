package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import io.fencepost.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every opening makes {@code state/} anew, so damage there alone needs no peer. */
class RottenStateTest {
  private static final String VALUE = "x".repeat(1_000_000);
  private static final List<String> KEYS = IntStream.range(0, 20).mapToObj(n -> "p" + n).toList();

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> spec.nodes(1).shards(1).setting("snapshot_bytes", 1 << 30));

  @Test
  void theOnlyNodeComesBackWithEverything() throws IOException {
    LocalCluster nodes = cluster.processes();
    HttpNode http = new HttpNode(nodes.process("node-1"));
    for (String key : KEYS) {
      http.commit(key, http.lock(key), "{\"records\": \"" + VALUE + "\"}").ok();
    }
    Path shard = nodes.process("node-1").data().resolve("shards/shard-0");
    Path file = eventually().until(() -> fullFileIn(shard), Optional::isPresent).orElseThrow();
    try (RandomAccessFile rows = new RandomAccessFile(file.toFile(), "rw")) {
      rows.seek(VALUE.length() / 2);
      rows.write('y');
    }
    eventually()
        .until(
            () -> {
              Throwable unused = catchThrowable(() -> KEYS.forEach(http::get));
              return Files.readString(nodes.process("node-1").log()).contains("opens anew");
            });
    nodes.awaitReady();
    assertThat(nodes.isAlive("node-1")).isTrue();
    assertThat(shard.resolve("replica/DAMAGED")).doesNotExist();

    for (String key : KEYS) {
      assertThat(http.get(key).ok().at("/parts/records").asText().equals(VALUE)).as(key).isTrue();
    }
  }

  private static Optional<Path> fullFileIn(Path shard) throws IOException {
    return MoreFiles.listFiles(shard.resolve("state")).stream()
        .filter(it -> it.toString().endsWith(".blob") && it.toFile().length() > 7 * VALUE.length())
        .findAny();
  }
}
