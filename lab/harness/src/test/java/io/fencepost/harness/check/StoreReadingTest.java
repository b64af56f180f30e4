package io.fencepost.harness.check;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.ByteStreams;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreClient;
import io.fencepost.targets.store.StoreServer;
import io.grpc.Status;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A long run's verdict must not hang on one connection. */
@Timeout(120)
class StoreReadingTest {
  private static final int ENTITIES = 30_000;
  private static final int INSIDE_HISTORY_BYTES = 500_000;
  private static final int INSIDE_SCAN_BYTES = 4_000_000;
  private static final ByteString VALUE = ByteString.copyFromUtf8("1".repeat(200));
  private static final Draws DRAWS =
      new Draws(
          Workload.parse(
              """
              {"name": "reading", "seed": 1, "entities": 30000, "clients": 1, "duration": 1,
               "databases": [{"name": "records"}],
               "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"hot": 1},
                            "touches": [1, 1], "bytes": [10, 20]}]}
              """));

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private StoreServer store;
  private ServerSocket relay;

  @BeforeEach
  void fill(@TempDir Path data) throws IOException {
    store = StoreServer.start(data, "127.0.0.1:0", HistoryMode.BRIEF);
    relay = new ServerSocket(0, /* backlog= */ 1, getLoopbackAddress());
    try (StoreClient client = new StoreClient(store.address())) {
      List<Write> writes = IntStream.range(0, ENTITIES).mapToObj(StoreReadingTest::write).toList();
      Lists.partition(writes, 1_000).forEach(batch -> save(client, batch));
    }
  }

  /** The first call of a cold JVM may time out. The store applies a repeated write only once. */
  private static void save(StoreClient client, List<Write> batch) {
    while (true) {
      try {
        client.apply(batch).join();
        return;
      } catch (CompletionException failed) {
        if (Status.fromThrowable(failed).getCode() != Status.Code.DEADLINE_EXCEEDED
            || Thread.currentThread().isInterrupted()) {
          throw failed;
        }
      }
    }
  }

  @AfterEach
  void stop() throws IOException {
    threads.shutdownNow();
    relay.close();
    store.close();
  }

  @Test
  void aLostFirstPacketCostsNoVerdict() throws IOException {
    // Linux ignores whoever comes to a listener whose backlog is full, and they resend after 1 s.
    new Socket(getLoopbackAddress(), relay.getLocalPort()).close();
    new Socket(getLoopbackAddress(), relay.getLocalPort()).close();
    var unused =
        threads.submit(
            () -> {
              Thread.sleep(1_500);
              relay.accept().close();
              relay.accept().close();
              // One may come in just as the reader gives it up.
              while (true) {
                Socket reader = relay.accept();
                var unusedToo = threads.submit(() -> pass(reader, Long.MAX_VALUE));
              }
            });

    assertEachRowIsReadOnce();
  }

  @Test
  void readingGoesOnWhereAConnectionBroke() {
    var unused =
        threads.submit(
            () -> pass(INSIDE_HISTORY_BYTES) + pass(INSIDE_SCAN_BYTES) + pass(Long.MAX_VALUE));

    assertEachRowIsReadOnce();
  }

  private void assertEachRowIsReadOnce() {
    StoreContents read = StoreContents.read(DRAWS, List.of("127.0.0.1:" + relay.getLocalPort()));
    List<Long> tokens = new ArrayList<>();
    read.forEachApplied(applied -> tokens.add(applied.token()));
    assertThat(tokens).isEqualTo(IntStream.range(0, ENTITIES).mapToObj(i -> i + 1L).toList());
    assertThat(IntStream.range(0, ENTITIES).mapToObj(row -> read.held(row).token()).sorted())
        .containsExactlyElementsOf(tokens);
  }

  /** Relays one connection, and breaks it once the store has sent this much. */
  private long pass(long bytes) throws IOException {
    return pass(relay.accept(), bytes);
  }

  private long pass(Socket reader, long bytes) throws IOException {
    int port = HostAndPort.fromString(store.address()).getPort();
    try (reader;
        Socket server = new Socket(getLoopbackAddress(), port)) {
      var unused =
          threads.submit(() -> reader.getInputStream().transferTo(server.getOutputStream()));
      return ByteStreams.limit(server.getInputStream(), bytes).transferTo(reader.getOutputStream());
    }
  }

  private static Write write(int entity) {
    return Write.newBuilder()
        .setEntity(Draws.key(entity))
        .setToken(entity + 1)
        .setValue(VALUE)
        .build();
  }
}
