package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each patch appends its own id, so the record shows exactly which were saved, and how often. */
class HttpFailoverTest {
  private static final String KEY = "ledger";
  private static final int WRITERS = 16;

  @RegisterExtension final TestCluster cluster = new TestCluster(spec -> spec.shards(1));

  private final ExecutorService threads = Executors.newFixedThreadPool(WRITERS);
  private final Map<String, String> outcomes = new ConcurrentHashMap<>();
  private final AtomicInteger saved = new AtomicInteger();
  private volatile boolean writing = true;

  @AfterEach
  void stopWriters() {
    threads.shutdownNow();
  }

  @Test
  void forwardedPatchesEndAsToldWhileLeadersFreezeDieAndLoseTheirMajority() throws Exception {
    LocalCluster nodes = cluster.processes();
    String first = nodes.leaderOf(KEY);
    List<ClusterProcess> others =
        nodes.nodes().stream().filter(it -> !it.name().equals(first)).toList();
    HttpNode door = new HttpNode(others.get(0));
    String third = others.get(1).name();
    door.patch(KEY, "{\"op\": \"add\", \"path\": \"/ids\", \"value\": []}").ok();
    List<Future<?>> writers = new ArrayList<>();
    for (int i = 0; i < WRITERS; i++) {
      writers.add(threads.submit(() -> write(door)));
    }
    awaitMoreSaved();

    nodes.pause(first);
    awaitMoreSaved();
    nodes.resume(first);
    nodes.awaitCaughtUp();
    awaitMoreSaved();

    nodes.kill(first);
    awaitMoreSaved();
    nodes.pause(third);
    eventually().until(() -> outcomes.containsValue("refused"));
    door.get(KEY).assertRefused(503, "NO_QUORUM");
    door.send("GET", "/readyz", "").assertRefused(503, "NO_QUORUM");
    assertThat(door.send("GET", "/v1/status", "").ok().path("complete").asBoolean()).isFalse();
    nodes.resume(third);
    awaitMoreSaved();

    writing = false;
    for (Future<?> writer : writers) {
      writer.get();
    }
    List<String> ids =
        door.get(KEY).ok().at("/parts/records/ids").valueStream().map(JsonNode::asText).toList();
    assertThat(ids)
        .doesNotHaveDuplicates()
        .containsAll(told("saved"))
        .doesNotContainAnyElementsOf(told("refused"));
  }

  private void write(HttpNode door) {
    while (writing) {
      String id = UUID.randomUUID().toString().substring(19);
      HttpNode.Answer answer =
          door.patch(KEY, "{\"op\": \"add\", \"path\": \"/ids/-\", \"value\": \"" + id + "\"}");
      outcomes.put(id, answer.status() == 200 ? "saved" : answer.json().path("outcome").asText());
      assertThat(answer.status()).as(answer.response().body()).isIn(200, 503, 504);
      saved.addAndGet(answer.status() == 200 ? 1 : 0);
    }
  }

  private void awaitMoreSaved() {
    int goal = saved.get() + 5 * WRITERS;
    eventually().until(() -> saved.get() >= goal);
  }

  private List<String> told(String outcome) {
    return outcomes.keySet().stream().filter(id -> outcome.equals(outcomes.get(id))).toList();
  }
}
