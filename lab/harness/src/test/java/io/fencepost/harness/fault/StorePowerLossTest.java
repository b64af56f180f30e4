package io.fencepost.harness.fault;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.targets.store.StoreServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorePowerLossTest {
  private static final String ANY_PORT = "127.0.0.1:0";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @TempDir Path folder;

  @Test
  void damageToWritesThatItConfirmedJustBeforeIsNoticed() throws IOException {
    Path data = folder.resolve("data");
    VolatileDisk disk = new VolatileDisk(data, folder.resolve("undo"), /* keepsEntries= */ false);
    disk.settle();
    ControlFile control = new ControlFile(folder.resolve("control"));
    control.watchDisk(data, folder.resolve("undo"));
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            FiveWrites.class.getName(),
            data.toString());
    builder.environment().putAll(Shim.environment(folder.resolve("shim"), control));
    Process store = builder.redirectErrorStream(true).start();
    String output = new String(store.getInputStream().readAllBytes(), UTF_8);
    assertThat(store.onExit().join().exitValue()).as(output).isZero();

    disk.losePower(0, new Random(1));
    for (Path file : MoreFiles.listFiles(data.resolve("store"))) {
      String bytes = Files.readString(file, ISO_8859_1).replace("dose 2", "eose 2");
      Files.writeString(file, bytes, ISO_8859_1);
    }

    assertThatThrownBy(() -> StoreServer.start(data, ANY_PORT, HistoryMode.FULL).close())
        .hasMessageContaining("lack writes that it has confirmed");
  }

  /** A store that confirms five writes, and then halts without closing anything. */
  static final class FiveWrites {
    private FiveWrites() {}

    public static void main(String[] arguments) {
      int exitCode = 1;
      try {
        StoreServer server = StoreServer.start(Path.of(arguments[0]), ANY_PORT, HistoryMode.FULL);
        StoreClient client = new StoreClient(server.address());
        for (int dose = 1; dose <= 5; dose++) {
          ByteString value = ByteString.copyFromUtf8("\"dose " + dose + "\"");
          Write.Builder write = Write.newBuilder().setEntity("a").setValue(value);
          List<Write> batch = List.of(write.setToken(dose).setPrevious(dose - 1).build());
          checkState(
              Polling.until(
                  PATIENCE,
                  () -> client.apply(batch).handle((answers, failure) -> failure == null).join()));
        }
        exitCode = 0;
      } catch (IOException | RuntimeException e) {
        System.out.println(e);
      } finally {
        Runtime.getRuntime().halt(exitCode);
      }
    }
  }
}
