package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A run of {@code fencepost erase} that a test watches, and the search that judges it. */
final class Erasing implements AutoCloseable {
  private final Path output;
  private final Process process;

  Erasing(LocalCluster cluster, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("erase", "--yes"));
    command.add("--dir=" + cluster.directory());
    command.addAll(List.of(arguments));
    output = Files.createTempFile(cluster.directory(), "erase-", ".out");
    process =
        CommandRun.builder(command.toArray())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
  }

  /** What an erasure waits out takes seconds, and the log's files are soon used again. */
  static void withShortTimes(ClusterSpec.Builder spec) {
    TestCluster.outlastingStalls(spec);
    spec.shards(2)
        .setting("retain_millis", 8_000)
        .setting("receipt_millis", 8_000)
        .setting("max_hold_millis", 15_000)
        .setting("snapshot_bytes", 1 << 20)
        .addNodeOptions(List.of("-Dfencepost.log.segment.bytes=" + (3 << 20)));
  }

  static List<Path> nodeFilesWith(LocalCluster cluster, String text) {
    return cluster.nodes().stream()
        .map(ClusterProcess::data)
        .flatMap(folder -> filesWith(folder, text).stream())
        .toList();
  }

  /** It looks again if a file has moved meanwhile, and leaves out no name that it has seen. */
  static List<Path> filesWith(Path folder, String text) {
    return eventually()
        .ignoreExceptionsMatching(
            it -> it instanceof NoSuchFileException || it.getCause() instanceof NoSuchFileException)
        .until(() -> search(folder, text.getBytes(UTF_8)), any -> true);
  }

  private static List<Path> search(Path folder, byte[] bytes) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Bytes.indexOf(Files.readAllBytes(file), bytes) >= 0) {
          found.add(file);
        }
      }
    }
    return found;
  }

  String said() {
    try {
      return Files.readString(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It must say so, and not end. */
  void awaitWaitingFor(String words) throws InterruptedException {
    eventually().untilAsserted(() -> assertThat(said()).contains(words));
    assertThat(process.waitFor(3, TimeUnit.SECONDS)).as("it ended after:%n%s", said()).isFalse();
  }

  int awaitEnd() throws InterruptedException {
    assertThat(process.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
        .as("it ends; so far it has said:%n%s", said())
        .isTrue();
    return process.exitValue();
  }

  void awaitSuccess() throws InterruptedException {
    assertThat(awaitEnd()).as("the exit code, after:%n%s", said()).isZero();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
