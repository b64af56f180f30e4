package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.demo.Demo;
import java.io.BufferedReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
  @Test
  void theDemoLosesAnUpdateWithoutFencepostAndNoneWithIt() throws Exception {
    CommandRun demo = CommandRun.of("demo").assertSucceeded();

    assertThat(demo.out())
        .containsSubsequence("The penicillin allergy is gone", "exactly once", "All is well")
        .doesNotContain("\033[");
    assertThat(folderIn(demo.out())).doesNotExist();
  }

  @Test
  void aWriterWhoseGrantAnElectionVoidsLocksAgain() throws Exception {
    StringWriter story = new StringWriter();
    PrintWriter out =
        new PrintWriter(story) {
          @Override
          public void println(String line) {
            super.println(line);
            if (line.endsWith("asks for the lock, and waits")) {
              restartLeaderOf("patient/42", LocalCluster.open(folderIn(story.toString())));
            }
          }
        };

    boolean allIsWell = new Demo(out, false).run();

    assertThat(story.toString()).containsSubsequence("has lost the lock", "All is well");
    assertThat(allIsWell).isTrue();
  }

  @Test
  @Timeout(300)
  void anInterruptedDemoLeavesNothingBehind() throws Exception {
    Process demo = CommandRun.builder("demo").redirectErrorStream(true).start();
    try (BufferedReader out = demo.inputReader()) {
      List<String> opening = out.lines().takeWhile(line -> !line.startsWith("1. ")).toList();
      List<ProcessHandle> cluster = demo.children().toList();
      assertThat(cluster).as("the processes, after %s", opening).hasSizeGreaterThan(3);

      demo.toHandle().destroy();

      assertThat(demo.waitFor()).isNotZero();
      assertThat(cluster).noneMatch(ProcessHandle::isAlive);
      assertThat(folderIn(String.join("\n", opening))).doesNotExist();
    } finally {
      demo.destroyForcibly();
    }
  }

  private static void restartLeaderOf(String entity, LocalCluster cluster) {
    String leader = cluster.leaderOf(entity);
    cluster.kill(leader);
    cluster.start(leader);
    cluster.awaitCaughtUp();
  }

  private static Path folderIn(String story) {
    return Path.of(
        Pattern.compile("\\S*fencepost-demo-\\d+")
            .matcher(story)
            .results()
            .findFirst()
            .orElseThrow()
            .group());
  }
}
