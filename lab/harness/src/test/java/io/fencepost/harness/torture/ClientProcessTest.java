package io.fencepost.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientProcessTest {
  @TempDir Path folder;

  @Test
  void oneThatHasDiedIsReportedAlsoAfterARestart() throws IOException {
    String[] nodes = {""};
    ClientProcess client = new ClientProcess(() -> nodes[0], folder.resolve("log"));
    try {
      assertThat(client.trouble(Trial.RECOVERY_LIMIT)).get().asString().contains("ended by itself");

      nodes[0] = "127.0.0.1:1";
      client.kill().run();

      assertThat(client.trouble(Duration.ZERO)).get().asString().contains("ended by itself");
    } finally {
      client.kill();
    }
  }

  @Test
  void oneThatGetsNowhereIsReported() throws IOException {
    ClientProcess client = new ClientProcess(() -> "127.0.0.1:1", folder.resolve("log"));
    try {
      client.freeze();

      assertThat(client.trouble(Duration.ZERO)).get().asString().startsWith("stuck");
    } finally {
      client.kill();
    }
  }
}
