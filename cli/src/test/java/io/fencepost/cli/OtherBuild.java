package io.fencepost.cli;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Path;

/**
 * The fencepost command of an earlier commit in the repository's history, or of the next release.
 */
record OtherBuild(Path jars, boolean hasOneLog) {
  private static final int LACKS_HISTORY = 3;

  /** Skips the test in a copy that lacks the history. */
  static OtherBuild of(String commit) throws IOException, InterruptedException {
    CommandRun build = CommandRun.of(new ProcessBuilder("../lab/harness/earlier-build", commit));
    assumeFalse(build.exitCode() == LACKS_HISTORY, "No upgrade was tested. " + build.err());
    return new OtherBuild(Path.of(build.assertSucceeded().out().strip()), false);
  }

  /** This very code, as the release that will follow it: with a newer format and greeting. */
  static OtherBuild next() throws IOException, InterruptedException {
    CommandRun build = CommandRun.of(new ProcessBuilder("../lab/harness/next-build"));
    return new OtherBuild(Path.of(build.assertSucceeded().out().strip()), false);
  }

  /** For a version that had two engines, and ran SOFAJRaft by default. */
  OtherBuild withOneLog() {
    return new OtherBuild(jars, true);
  }

  CommandRun run(Path cluster, Object... arguments) throws IOException, InterruptedException {
    return CommandRun.of(command(cluster, arguments));
  }

  ProcessBuilder command(Path cluster, Object... arguments) {
    ProcessBuilder command = CommandRun.builder(arguments);
    command.command().add("--dir=" + cluster);
    command.environment().put("CLASSPATH", jars + "/*");
    if (hasOneLog) {
      command.environment().put("FENCEPOST_ENGINE", "own");
    }
    return command;
  }
}
