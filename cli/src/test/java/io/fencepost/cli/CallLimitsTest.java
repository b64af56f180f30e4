package io.fencepost.cli;

import static io.fencepost.cli.RawCaller.grpc;
import static io.fencepost.cli.RawCaller.gzipped;
import static io.fencepost.cli.RawCaller.http1;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Callers of HTTP and of single gRPC calls that ask a node to hold more than its heap. The tests
 * that keep waiters in line run first, since on a crowded machine a flood can move the leader.
 */
@TestMethodOrder(OrderAnnotation.class)
class CallLimitsTest {
  private static final String CALL = "/fencepost.v1.Coordinator/Call";
  private static final String STREAM = "/fencepost.v1.Coordinator/Exchange";
  private static final String LARGE = "/v1/entities/large";
  private static final int LARGE_BYTES = 2_000_000;
  private static final int MORE_THAN_FIT = 400;

  /** The scrape itself, and what peers are asking at that moment. */
  private static final int IDLE_BYTES = 20_000;

  private static final Request READ =
      Request.newBuilder().setEntity("large").setRead(Read.getDefaultInstance()).build();

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(1)));

  private final Closer callers = Closer.create();
  private final ClusterProcess leader =
      CLUSTER.processes().process(CLUSTER.processes().leaderOf("large"));
  private final HttpNode http = new HttpNode(leader);

  /** Later ones push it to the disk. In memory, all its readers would share one copy of it. */
  @BeforeAll
  static void aRecordIsLarge() {
    HttpNode http = new HttpNode(CLUSTER.processes().nodes().get(0));
    String part = '"' + "x".repeat(LARGE_BYTES / 2) + '"';
    String parts = "{\"records\": %s, \"pharmacy\": %s}".formatted(part, part);
    for (String key : List.of("large", "a", "b", "c", "d", "e", "f")) {
      eventually().untilAsserted(() -> http.commit(key, http.lock(key), parts).ok());
    }
  }

  @AfterEach
  void allMemoryComesBackOnceTheCallersAreGone() throws IOException {
    callers.close();
    CLUSTER.processes().nodes().forEach(CallLimitsTest::awaitEmptyAccount);
    eventually().untilAsserted(() -> http.get("large").ok());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readersOfALargeRecordGetItOrAreToldBusy(boolean forwarded) throws IOException {
    ClusterProcess node = forwarded ? follower() : leader;
    List<RawCaller> readers = new ArrayList<>();
    for (int reader = 0; reader < MORE_THAN_FIT; reader++) {
      readers.add(connect(node));
    }
    readers.get(0).send(http1("GET", LARGE, "").repeat(1_000));
    readers.forEach(reader -> reader.send(http1("GET", LARGE, "")));

    List<Integer> statuses = new ArrayList<>();
    for (RawCaller reader : readers) {
      statuses.add(reader.status());
    }
    assertThat(statuses).isSubsetOf(200, 429, 503);
  }

  @Test
  @Order(1)
  void unreadGrantsAreReleasedAndShutNobodyOut() throws IOException {
    long token = http.lock("large");
    String lock = http1("POST", LARGE + "/lock", "{\"lease_ms\": 10, \"wait_ms\": 120000}");
    connect(leader).send(lock.repeat(MORE_THAN_FIT));
    awaitWaiters();
    release("large", token);

    release("large", http.lock("large"));
    http.get("large").ok();
  }

  @Test
  @Order(2)
  void unreadAnswersOfGrpcAreBoundedAndComeBackWhenCancelled() throws IOException {
    long token = http.lock("large");
    Request lock =
        READ.toBuilder().setLock(Lock.newBuilder().setLeaseMs(10).setWaitMs(120_000)).build();
    RawCaller caller = connect(leader).speakHttp2();
    for (int call = 0; call < MORE_THAN_FIT; call++) {
      caller.begin(CALL).finish(grpc(lock));
    }
    awaitWaiters();
    release("large", token);
    release("large", http.lock("large"));

    caller.cancelAll();
    awaitEmptyAccount(leader);
  }

  @Test
  void soAreThoseThatAreCancelledOnceTheSocketHasMostOfThem() throws IOException {
    for (int call = 0; call < MORE_THAN_FIT; call += 8) {
      RawCaller caller = connect(leader).speakHttp2().widenWindows(LARGE_BYTES - 1);
      for (int together = 0; together < 8; together++) {
        caller.begin(CALL).finish(grpc(READ));
      }
      http.get("large");
      caller.cancelAll();
    }
  }

  @Test
  void soAreRefusedCallsThatAreSmallUntilInflated() throws IOException {
    RawCaller caller = connect(leader).speakHttp2();
    byte[] message = gzipped(READ.toBuilder().setEntity("x".repeat(4_000_000)).build());
    for (int call = 0; call < MORE_THAN_FIT; call++) {
      caller.begin(CALL, "gzip").finish(message);
    }
    pingUntilClosed(caller);
  }

  @Test
  void soAreRefusedCallsThatAreSmallUntilParsed() throws IOException {
    RawCaller caller = connect(leader).speakHttp2();
    for (int parts : List.of(8_000, 1_900)) {
      Request.Builder patch = READ.toBuilder();
      patch.getPatchBuilder().addAllParts(Collections.nCopies(parts, Part.getDefaultInstance()));
      byte[] message = grpc(patch.build());
      for (int call = 0; call < 16_000_000 / parts && !caller.isBroken(); call++) {
        caller.begin(CALL).finish(message);
      }
    }
    pingUntilClosed(caller);
  }

  @Test
  @Order(0)
  void aCompressedCallWaitsAtItsTrueSize() throws IOException {
    long token = http.lock("awaited");
    Request.Builder lock = Request.newBuilder().setEntity("awaited");
    lock.getLockBuilder().setWaitMs(120_000);
    connect(leader).speakHttp2().begin(CALL, "gzip").finish(gzipped(lock.build()));

    eventually().until(() -> CLUSTER.status().shards().get(0).waiters() == 1);
    assertThat(metric(leader, "unanswered_bytes")).isLessThan(LARGE_BYTES);
    release("awaited", token);
  }

  @Test
  void aFloodOfCallsWithoutAMessageCostsItsConnection() throws IOException {
    floodUntilClosed(connect(leader).speakHttp2(), 60_000, caller -> caller.begin(CALL));
  }

  @Test
  void soDoesOneOfCallsThatNoRouteSees() throws IOException {
    floodUntilClosed(
        connect(leader), 1_000, caller -> caller.send(http1("OPTIONS", "*", "").repeat(1_000)));
  }

  @Test
  void soDoesOneOfPingsWhoseAnswersAreNotRead() throws IOException {
    pingUntilClosed(connect(leader).speakHttp2());
  }

  @Test
  void soDoesOneOfPipelinedHealthChecks() throws IOException {
    floodUntilClosed(
        connect(leader), 1_000, caller -> caller.send(http1("GET", "/healthz", "").repeat(1_000)));
  }

  /** The connections are kept in use, since closing one gives back all that its calls held. */
  @Test
  @Order(3)
  void howeverACallEndsItsChargeEndsWithIt() throws IOException {
    int loggedBefore = Files.readString(leader.log()).length();
    long token = http.lock("held");
    Request wait =
        Request.newBuilder().setEntity("held").setLock(Lock.getDefaultInstance()).build();
    RawCaller caller = connect(leader).speakHttp2().widenWindows(LARGE_BYTES).readAll();
    for (int round = 0; round < 10; round++) {
      for (String path :
          List.of(
              CALL,
              STREAM,
              "/fencepost.v1.Admin/Report",
              "/fencepost.v1.Admin/None",
              "/v1/entities/held/lock",
              "/healthz",
              "/none")) {
        caller.begin(path);
        caller.begin(path).data(new byte[10_000]);
        caller.begin(path).finish(new byte[0]);
        caller.begin(path).finish(new byte[] {0, 0, 0, 0, 1, -1});
        caller.begin(path).finish(new byte[5]);
        caller.begin(path).finish(grpc(wait));
      }
      for (String path :
          List.of(LARGE, "/v1/entities/absent", "/v1/status", "/console/none", "/", "/none")) {
        for (String method : List.of("GET", "HEAD", "PATCH")) {
          http.send(method, path, method.equals("PATCH") ? "x".repeat(10_000) : "");
        }
      }
      http.post("held", "lock", "{\"wait_ms\": 1}");
      http.send("GET", LARGE, "", "Origin", "http://elsewhere");
      caller.cancelAll();
    }

    eventually()
        .untilAsserted(
            () -> {
              caller.begin("/none").finish(new byte[0]);
              assertEmptyAccount(leader);
            });
    assertThat(Files.readString(leader.log()).substring(loggedBefore))
        .doesNotContain("Closing the connection");
    release("held", token);
  }

  /** By then the node has seen all that was sent before. */
  private static void pingUntilClosed(RawCaller caller) {
    floodUntilClosed(caller, 10_000, same -> same.ping(1_000));
  }

  private static void floodUntilClosed(
      RawCaller caller, int mostRounds, Consumer<RawCaller> round) {
    for (int sent = 0; sent < mostRounds && !caller.isBroken(); sent++) {
      round.accept(caller);
    }
    eventually().until(() -> caller.ping(1).isBroken());
  }

  private static void awaitWaiters() {
    eventually().until(() -> CLUSTER.status().shards().get(0).waiters() >= MORE_THAN_FIT);
  }

  private void release(String key, long token) {
    http.post(key, "release", "{\"token\": " + token + "}").ok();
  }

  private RawCaller connect(ClusterProcess node) throws IOException {
    return callers.register(new RawCaller(node));
  }

  private ClusterProcess follower() {
    return CLUSTER.processes().nodes().stream()
        .filter(node -> !node.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private static void awaitEmptyAccount(ClusterProcess node) {
    eventually().untilAsserted(() -> assertEmptyAccount(node));
  }

  private static void assertEmptyAccount(ClusterProcess node) {
    assertThat(metric(node, "unanswered_bytes")).isBetween(1.0, (double) IDLE_BYTES);
    assertThat(metric(node, "reserve_bytes")).isZero();
    assertThat(metric(node, "kept_bytes")).isZero();
    assertThat(metric(node, "stream_buffered_bytes")).isZero();
  }

  private static double metric(ClusterProcess node, String name) {
    return new HttpNode(node).metric(name);
  }
}
