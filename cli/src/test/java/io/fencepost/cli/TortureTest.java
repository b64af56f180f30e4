package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seed of every bug that torture has found. journal/bugs.md tells each story. */
class TortureTest {
  @ParameterizedTest(name = "seed {0}: {2}")
  @CsvSource({
    "1, 40, a power loss took a store's whole folder",
    "2, 40, a replica never connected to a peer again",
    "20, 90, a flipped bit kept a node from ever starting",
  })
  void keepsEveryPromiseAndRecoversByItself(
      long seed, int seconds, String bug, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws Exception {
    CommandRun run =
        CommandRun.of("torture", "--seed", seed, "--seconds", seconds, "--dir", folder);

    assertThat(run.assertSucceeded().out()).as(bug).contains("Verdict: clean");
    assertThat(folder).isEmptyDirectory();
  }
}
