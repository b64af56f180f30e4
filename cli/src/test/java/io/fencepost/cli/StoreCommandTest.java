package io.fencepost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.StoreClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The store as a process of its own. */
@Timeout(180)
class StoreCommandTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int ENTITIES = 20;

  /** Enough for the store to fill several log files, and so to crash inside a recycled one. */
  private static final int BATCHES_BETWEEN_CRASHES = 700;

  private static final ByteString VALUE = ByteString.copyFromUtf8("1".repeat(10_000));

  private record Result(int exitCode, String out, String err) {}

  @TempDir Path data;
  @TempDir Path temp;
  @TempDir Path logs;
  private String address = "127.0.0.1:0";
  private Process store;

  @BeforeEach
  void startStore() throws IOException {
    Path log = logs.resolve("store");
    store = command("serve", "--data", data.toString()).redirectError(log.toFile()).start();
    String serving =
        await()
            .atMost(PATIENCE)
            .until(() -> Files.readString(log), text -> text.matches("(?s).*Serving .*\n"));
    address = serving.substring(serving.lastIndexOf(' ')).strip();
  }

  @AfterEach
  void killStore() throws InterruptedException {
    store.destroyForcibly().waitFor();
  }

  @Test
  void writePrintsItsVerdictAndHistoryPrintsWhatWasApplied() throws Exception {
    assertThat(write(5, 0, "{\"dose\":\n1.50}")).isEqualTo(List.of(0, "applied\n"));
    assertThat(write(4, 0, "{}")).isEqualTo(List.of(1, "stale\n"));
    assertThat(write(9, 7, "{}")).isEqualTo(List.of(1, "gap\n"));
    assertThat(write(6, 5, "{} oops")).isEqualTo(List.of(1, ""));
    assertThat(write(7, 5, "null")).isEqualTo(List.of(0, "applied\n"));

    assertThat(run("history").out())
        .isEqualTo(
            """
            {"entity":"patient/42","token":5,"value":{"dose": 1.50}}
            {"entity":"patient/42","token":7,"value":null}
            """);
    assertThat(run("get", "--entity", "patient/42").out())
        .isEqualTo("{\"entity\":\"patient/42\",\"token\":7,\"count\":2,\"value\":null}\n");
  }

  @Test
  void writeWaitsLongerForItsVerdictThanACourierWould() throws Exception {
    signalStore("STOP");
    CompletableFuture<CommandRun> write =
        CompletableFuture.supplyAsync(
            () ->
                CommandRun.here(
                    "store",
                    "write",
                    "--address=" + address,
                    "--entity=e",
                    "--token=1",
                    "--previous=0",
                    "--value={}"));
    write.thenApply(run -> true).completeOnTimeout(false, 8, TimeUnit.SECONDS).join();
    signalStore("CONT");

    assertThat(write.join().assertSucceeded().out()).isEqualTo("applied\n");
  }

  @Test
  void storesInOneProcessKeepTheirRowsApart(@TempDir Path second) throws Exception {
    killStore();
    Path log = logs.resolve("two");
    store =
        command("serve", "--data", data.toString(), "--also", "localhost:0=" + second)
            .redirectError(log.toFile())
            .start();
    List<String> lines =
        await()
            .atMost(PATIENCE)
            .until(
                () -> Files.readString(log), text -> text.matches("(?s).*Serving .*Serving .*\n"))
            .lines()
            .filter(line -> line.startsWith("Serving"))
            .toList();

    for (String line : lines) {
      address = line.substring(line.lastIndexOf(' ')).strip();
      assertThat(write(5, 0, "1")).as(line).isEqualTo(List.of(0, "applied\n"));
    }
  }

  @Test
  void aSecondStoreIsToldThatTheFolderIsInUse() throws Exception {
    Result second = run("serve", "--data", data.toString());
    assertThat(second.exitCode()).isEqualTo(1);
    assertThat(second.err()).contains("Another store is using " + data);
  }

  @Test
  void crashesUnderLoadLoseNothingAnsweredAndLeaveNoFilesBehind() throws Exception {
    AtomicLong answered = new AtomicLong();
    for (int crash = 0; crash < 2; crash++) {
      long enough = answered.get() + BATCHES_BETWEEN_CRASHES;
      try (StoreClient client = new StoreClient(address)) {
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> load(client, answered));
        await()
            .atMost(PATIENCE)
            .failFast(() -> load.getNow(null))
            .untilAtomic(answered, count -> assertThat(count).isGreaterThanOrEqualTo(enough));
        killStore();
        assertThat(load).failsWithin(PATIENCE);
      }
      assertThat(temp).isEmptyDirectory();
      startStore();
      assertHoldsWholeBatchesUpToAtLeast(answered.get());
    }
  }

  private void assertHoldsWholeBatchesUpToAtLeast(long answered) {
    try (StoreClient client = new StoreClient(address)) {
      long token = client.get("e0").getToken();
      assertThat(token).isBetween(answered, answered + 1);
      client.scan(false, entity -> assertThat(entity.getCount()).isEqualTo(token));
      assertThat(client.stats().getApplied()).isEqualTo(token * ENTITIES);
      AtomicLong seen = new AtomicLong();
      client.history(
          0,
          false,
          write -> assertThat(write.getToken()).isEqualTo(seen.getAndIncrement() / ENTITIES + 1));
      assertThat(seen).hasValue(token * ENTITIES);
    }
  }

  /** Runs until the store is gone. */
  private static void load(StoreClient client, AtomicLong answered) {
    while (true) {
      long previous = answered.get();
      Write.Builder write =
          Write.newBuilder().setToken(previous + 1).setPrevious(previous).setValue(VALUE);
      List<Write> batch =
          IntStream.range(0, ENTITIES).mapToObj(i -> write.setEntity("e" + i).build()).toList();
      answered.set(client.apply(batch).join().stream().mapToLong(Answer::getToken).min().orElse(0));
    }
  }

  private void signalStore(String signal) throws Exception {
    String kill = "kill -%s %d".formatted(signal, store.pid());
    assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
  }

  private List<Object> write(long token, long previous, String value) throws Exception {
    Result result =
        run(
            "write",
            "--entity=patient/42",
            "--token=" + token,
            "--previous=" + previous,
            "--value=" + value);
    return List.of(result.exitCode(), result.out());
  }

  private Result run(String... arguments) throws Exception {
    Path err = logs.resolve("command");
    Process process = command(arguments).redirectError(err.toFile()).start();
    try {
      String out = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Result(process.waitFor(), out, Files.readString(err));
    } finally {
      process.destroyForcibly();
    }
  }

  private ProcessBuilder command(String... arguments) {
    List<String> line = new ArrayList<>();
    line.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + temp));
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    line.add("store");
    line.addAll(List.of(arguments));
    line.add("--address=" + address);
    return new ProcessBuilder(line);
  }
}
