package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.util.Utils;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class EngineSettingsTest {
  /** JRaft reads its settings once, so this needs a process of its own. */
  static final class Start {
    public static void main(String[] unused) {
      boolean usable = Replication.canUse("127.0.0.1:7401");
      Engine.prepareProcess();
      System.out.printf("%s, a buffer of %s bytes%n", usable, Utils.RAFT_DATA_BUF_SIZE);
    }
  }

  @Test
  void theyHoldThoughANodeChecksItsAddressFirst() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process node =
        new ProcessBuilder(java, "-Xmx64m", "-cp", classes, Start.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
          .as("JRaft's settings")
          .contains("true, a buffer of " + Engine.SMALL_CHUNK_BYTES + " bytes");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
