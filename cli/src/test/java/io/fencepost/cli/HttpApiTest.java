package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HttpApiTest {
  private static final int MIB = 1 << 20;

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(TestCluster::outlastingStalls);

  private final List<HttpNode> nodes =
      CLUSTER.processes().nodes().stream().map(HttpNode::new).toList();
  private final HttpNode http = nodes.get(0);

  @Test
  void anyNodeAnswersEachStepOfAnUpdate() {
    String key = "patient%2F%C3%A9.1";
    String parts = "{\"records\":{\"dose\":[1.10,12345678901234567890123]}}";
    http.get(key).assertRefused(404, "NOT_FOUND");

    long token = nodes.get(0).lock(key);
    nodes.get(1).post(key, "renew", "{\"token\": " + token + "}").ok();
    assertThat(nodes.get(2).commit(key, token, parts).ok().path("version").asLong())
        .isEqualTo(token);

    for (HttpNode node : nodes) {
      assertThat(node.commit(key, token, parts).ok().path("version").asLong()).isEqualTo(token);
      assertThat(node.get(key).response().body())
          .isEqualTo("{\"version\":" + token + ",\"parts\":" + parts + "}\n");
      assertThat(node.get(key).header("etag")).isEqualTo("\"" + token + "\"");
    }
    assertThat(CLUSTER.connect().get("patient/é.1").version()).isEqualTo(token);
    http.commit(key, token, "{\"records\": 2}").assertRefused(422, "REQUEST_REUSED");
  }

  @Test
  void nullDeletesOnePartAndLeavesTheOthers() {
    http.commit("deleted", http.lock("deleted"), "{\"records\": 1, \"pharmacy\": 2}").ok();
    http.commit("deleted", http.lock("deleted"), "{\"records\": null}").ok();

    assertThat(http.get("deleted").ok().path("parts")).hasToString("{\"pharmacy\":2}");
  }

  @Test
  void aHeldLockTurnsOthersAwayAndAReleasedTokenIsFenced() {
    long token = http.lock("held");
    nodes.forEach(
        node -> node.post("held", "lock", "{\"wait_ms\": 20}").assertRefused(409, "LOCK_TIMEOUT"));

    assertThat(http.post("held", "release", "{\"token\": " + token + "}").ok()).isEmpty();
    nodes.forEach(
        node -> node.commit("held", token, "{\"records\": 1}").assertRefused(409, "FENCED"));
  }

  @Test
  void aPatchTakesEffectOnceForEachKeyAndHonoursItsConditions() {
    nodes.forEach(node -> node.increment("counter").ok());
    for (HttpNode node : nodes) {
      JsonNode saved = node.increment("counter", "Idempotency-Key", "once").ok();
      assertThat(saved.path("parts")).hasToString("{\"records\":{\"n\":4}}");
    }

    String tag = http.get("counter").header("etag");
    http.increment("counter", "If-Match", tag).ok();
    http.increment("counter", "If-Match", tag).assertRefused(412, "PRECONDITION_FAILED");
    http.increment("proxied", "If-Match", "W/\"0\"").ok();
    http.increment("proxied", "If-Match", "W/\"0\"").assertRefused(412, "PRECONDITION_FAILED");
    String test = "{\"op\": \"test\", \"path\": \"/n\", \"value\": 0}";
    http.patch("counter", test).assertRefused(412, "PRECONDITION_FAILED");
    http.patch("counter", test, "Idempotency-Key", "once").assertRefused(422, "REQUEST_REUSED");
  }

  @Test
  void aWaiterThatHangsUpIsDroppedOnWhicheverNodeItAsked() throws IOException {
    http.lock("abandoned");
    for (HttpNode node : nodes) {
      HostAndPort address = HostAndPort.fromString(node.node().address());
      try (Socket socket = new Socket(address.getHost(), address.getPort())) {
        String request =
            "POST /v1/entities/abandoned/lock HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n{\"wait_ms\":600000}";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        eventually().until(() -> waitersFor("abandoned") == 1);
      }
      eventually().until(() -> waitersFor("abandoned") == 0);
    }
  }

  /** It asks the leader, since a grant on its way between two nodes cannot be called back. */
  @Test
  void aWaiterThatHasJustHungUpIsNotGranted() throws IOException {
    long token = http.lock("left");
    String leader = http.send("GET", "/v1/versions?entity=left", "").ok().path("leader").asText();
    HttpNode node =
        nodes.stream().filter(it -> it.node().name().equals(leader)).findAny().orElseThrow();
    HostAndPort address = HostAndPort.fromString(node.node().address());
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      String request =
          "POST /v1/entities/left/lock HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18\r\n\r\n{\"lease_ms\":60000}";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      eventually().until(() -> waitersFor("left") == 1);
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).as("the node has seen it leave").isEqualTo(-1);
    }

    node.post("left", "release", "{\"token\": " + token + "}").ok();
    assertThat(node.post("left", "lock", "").status()).as("the next caller's lock").isEqualTo(200);
  }

  @Test
  void badInputIsRefusedAndLeavesTheGrantAsItWas() {
    long token = http.lock("bad");
    for (HttpNode node : nodes) {
      node.post("bad", "commit", "{\"token\": " + token + ", \"parts\": {")
          .assertRefused(400, "INVALID");
      node.post("", "lock", "").assertRefused(400, "INVALID");
      node.post("k".repeat(513), "lock", "").assertRefused(400, "INVALID");
      node.get("%2E%2E").assertRefused(400, "INVALID");
      node.post("bad", "lock", "{\"lease_ms\": 0}").assertRefused(400, "INVALID");
      node.post("bad", "lock", "{\"lease_ms\": 60001}").assertRefused(400, "INVALID");
      node.patch("bad", "{\"op\": \"explode\", \"path\": \"\"}").assertRefused(400, "INVALID");
      node.commit("bad", token, "{\"nowhere\": 1}").assertRefused(400, "UNKNOWN_DATABASE");
      node.commit("bad", token + 1_000_000_000, "{\"records\": 1}").assertRefused(409, "FENCED");
      node.commit("bad", token, "{\"records\": " + text(MIB + 1) + "}")
          .assertRefused(413, "TOO_LARGE");
      node.commit("bad", token, partsOfOneMib(9)).assertRefused(413, "TOO_LARGE");
      node.commit("bad", token, partsOfOneMib(11)).assertRefused(413, "TOO_LARGE");
    }
    http.get("bad").assertRefused(404, "NOT_FOUND");
    http.commit("bad", token, "{\"records\": " + text(MIB) + "}").ok();
    nodes.forEach(
        node ->
            assertThat(node.get("bad").ok().path("parts").path("records").asText())
                .hasSize(MIB - 2));
  }

  @Test
  void unknownPathsAndMethodsGetProblemDocumentsToo() {
    http.send("GET", "/v2", "").assertRefused(404, "UNKNOWN_PATH");
    http.send("POST", "/v1/entities", "").assertRefused(405, "METHOD_NOT_ALLOWED");
    http.post("a", "unlock", "").assertRefused(404, "UNKNOWN_PATH");
    http.send("POST", "/v1/status", "").assertRefused(405, "METHOD_NOT_ALLOWED");
    assertThat(http.get("a/lock").header("allow")).isEqualTo("POST");
  }

  @Test
  void everyNodeServesStatusMetricsAndHealth() {
    for (HttpNode node : nodes) {
      JsonNode status = node.send("GET", "/v1/status", "").ok();
      assertThat(status.path("nodes").findValuesAsText("name")).hasSize(3);
      assertThat(status.path("databases").findValuesAsText("name"))
          .containsExactly("records", "pharmacy");
      assertThat(node.send("GET", "/metrics", "").response().body())
          .contains("fencepost_replica_term{shard=\"0\"}");
      List.of("/", "/healthz", "/readyz").forEach(path -> node.send("GET", path, "").ok());
    }
  }

  private static long waitersFor(String entity) {
    return CLUSTER
        .processes()
        .status()
        .path("busiest")
        .valueStream()
        .filter(busy -> busy.path("entity").asText().equals(entity))
        .mapToLong(busy -> busy.path("waiters").asLong())
        .sum();
  }

  private static String text(int bytes) {
    return '"' + "x".repeat(bytes - 2) + '"';
  }

  private static String partsOfOneMib(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "\"d" + n + "\": " + text(MIB))
        .collect(Collectors.joining(",", "{", "}"));
  }
}
