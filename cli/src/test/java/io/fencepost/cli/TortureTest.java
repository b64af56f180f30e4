package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seed of every bug that torture has found. journal/bugs.md tells each story. */
class TortureTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @ParameterizedTest(name = "seed {0}: {2}")
  @CsvSource({
    "1, 40, a power loss took a store's whole folder",
    "2, 40, a replica never connected to a peer again",
  })
  void keepsEveryPromiseAndRecoversByItself(long seed, int seconds, String bug) throws Exception {
    CommandRun run =
        CommandRun.of("torture", "--seed", seed, "--seconds", seconds, "--dir", folder);

    assertThat(run.assertSucceeded().out()).as(bug).contains("Verdict: clean");
    assertThat(folder).isEmptyDirectory();
  }

  @ParameterizedTest(name = "seed {0}: {2}")
  @CsvSource({
    "1, 40, a dead node is replaced and a disk is lost in mid-move",
  })
  void alsoWhileNodesComeAndGo(long seed, int seconds, String story) throws Exception {
    CommandRun run =
        CommandRun.of(
            "torture",
            "--growth",
            "--rate=300",
            "--seed",
            seed,
            "--seconds",
            seconds,
            "--dir",
            folder);

    assertThat(run.assertSucceeded().out()).as(story).contains("granted: ", "Verdict: clean");
  }

  /** Run by {@code ./fencepost test -Dtorture=all}. Each of these bugs also has a quick test. */
  @EnabledIfSystemProperty(named = "torture", matches = "all")
  @ParameterizedTest(name = "seed {0}: {2}")
  @CsvSource({
    "20, 90, a flipped bit in the log's table of members kept a node from starting",
    "31, 120, a flipped bit in an old write-ahead log kept a node from starting",
  })
  void soDoTheLongSeeds(long seed, int seconds, String bug) throws Exception {
    keepsEveryPromiseAndRecoversByItself(seed, seconds, bug);
  }
}
