package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a script that runs the command relies on. No node is needed. */
class ScriptsTest {
  private static final String NOBODY = "--endpoints=127.0.0.1:2";
  private static final String PATCH = "{\"parts\": {\"records\": []}}";

  @TempDir Path root;

  @Test
  void theExitCodeTellsARefusalFromAnUnknownOutcome() {
    String brief = "--timeout-seconds=1";
    assertThat(CommandRun.here("patch", NOBODY, brief, "a", PATCH).exitCode()).isEqualTo(1);

    CommandRun repeat = CommandRun.here("patch", NOBODY, brief, "--idempotency-key=k", "a", PATCH);
    assertThat(repeat.exitCode()).as(repeat.err()).isEqualTo(3);
  }

  @Test
  void anArgumentThatTheJvmCouldNotDecodeIsRefused() {
    CommandRun run = CommandRun.here("get", NOBODY, "patient/Bj\uFFFD\uFFFDrk");

    assertThat(run.exitCode()).isEqualTo(2);
    assertThat(run.err()).contains("LC_ALL=C.UTF-8");
  }

  /** The launcher runs in a project of empty files, with a JVM that only prints its encoding. */
  @Test
  void theLauncherGivesTheJvmALocaleIfThereIsNone() throws Exception {
    Files.copy(Path.of("../fencepost"), root.resolve("fencepost"));
    write("release/jvm.sh", Files.readString(Path.of("../release/jvm.sh")));
    write("pom.xml", "");
    write("cli/pom.xml", "");
    write("cli/src/main/nothing", "");
    write("cli/target/fencepost-cli-0.jar", "");
    write("bin/mvn", "#!/bin/sh");
    write("bin/java", "#!/bin/sh\nlocale charmap");

    for (Map<String, String> locale :
        List.of(Map.<String, String>of(), Map.of("LC_ALL", "C"), Map.of("LANG", "xx_XX.UTF-8"))) {
      ProcessBuilder launcher = new ProcessBuilder("bash", root + "/fencepost", "get", "a");
      launcher.environment().clear();
      launcher.environment().putAll(locale);
      launcher.environment().put("PATH", root + "/bin:" + System.getenv("PATH"));
      assertThat(CommandRun.of(launcher).assertSucceeded().out()).isEqualTo("UTF-8\n");
    }
  }

  private void write(String name, String text) throws IOException {
    Path file = root.resolve(name);
    Files.createDirectories(file.getParent());
    assertThat(Files.writeString(file, text).toFile().setExecutable(true)).isTrue();
  }
}
