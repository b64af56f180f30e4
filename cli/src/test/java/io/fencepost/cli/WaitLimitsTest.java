package io.fencepost.cli;

import static io.fencepost.cli.RawCaller.grpc;
import static io.fencepost.cli.RawCaller.http1;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.protocol.Request;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More callers wait for a database that is down than a node has memory for, on each way in. */
class WaitLimitsTest {
  private static final String ENTITY = "/v1/entities/waited";
  private static final String ORDER =
      "\"events\": [{\"database\": \"%s\", \"type\": \"order\", \"value\": 1}]";
  private static final String WAIT = "\"wait_for\": [\"%s\"], \"wait_ms\": 120000";

  /** It makes a few requests cost what thousands would. */
  private static final String PADDING = " ".repeat(500_000);

  private static final int MORE_THAN_FIT = 150;
  private static final int FRAME_BYTES = 16_384;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.nodes(1).shards(1)));

  private final ClusterProcess node = CLUSTER.processes().nodes().get(0);
  private final HttpNode http = new HttpNode(node);

  @BeforeAll
  static void thePharmacyIsDown() {
    CLUSTER.processes().kill("pharmacy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"patch", "await", "lock", "Call", "Exchange"})
  void theyLeaveRoomToUpdateAndWaitForAnotherDatabase(String way) throws IOException {
    String order = ORDER.formatted("pharmacy");
    String wait = WAIT.formatted("pharmacy") + PADDING;
    long version =
        http.send("PATCH", ENTITY, "{%s}".formatted(order)).ok().path("version").asLong();
    Request.Builder await =
        Request.newBuilder().setId(1).setEntity("waited").addThenWaitsFor(PADDING);
    await.getAwaitBuilder().setVersion(version).addWaitFor("pharmacy").setWaitMs(120_000);

    try (Closer callers = Closer.create()) {
      for (int i = 0; i < MORE_THAN_FIT; i++) {
        RawCaller caller = callers.register(new RawCaller(node));
        switch (way) {
          case "patch" -> caller.send(http1("PATCH", ENTITY, "{%s, %s}".formatted(order, wait)));
          case "lock" -> caller.send(http1("POST", ENTITY + "/lock", "{%s}".formatted(wait)));
          case "await" ->
              caller.send(
                  http1(
                      "POST", ENTITY + "/await", "{\"version\": %d, %s}".formatted(version, wait)));
          default -> callWith(caller, way, grpc(await.build()));
        }
        http.get("waited");
      }
      assertThat(http.metric("unanswered_bytes")).isGreaterThan(20.0 * PADDING.length());

      String other =
          "{%s, %s%s}"
              .formatted(ORDER.formatted("records"), WAIT.formatted("records"), PADDING.repeat(8));
      assertThat(http.send("PATCH", "/v1/entities/other", other).ok().path("delivered").asBoolean())
          .isTrue();
    }
    eventually().until(() -> http.metric("unanswered_bytes") < PADDING.length());
  }

  private static void callWith(RawCaller caller, String method, byte[] message) {
    caller.speakHttp2().widenWindows(FRAME_BYTES).begin("/fencepost.v1.Coordinator/" + method);
    for (int at = 0; at < message.length; at += FRAME_BYTES) {
      caller.data(Arrays.copyOfRange(message, at, Math.min(message.length, at + FRAME_BYTES)));
    }
    if (method.equals("Call")) {
      caller.finish(new byte[0]);
    }
  }
}
