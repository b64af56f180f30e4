package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ListingThroughSplitsTest {
  private static final int PAGES_BETWEEN_SPLITS = 5;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(1)));

  @Test
  void eachEntityIsListedOnceAlthoughTheShardAtTheCursorSplits() {
    Fencepost client = cluster.connect();
    List<String> patients = patients(300);
    patients.parallelStream().forEach(it -> client.update(it, any -> Change.put("records", "1")));
    client.update("ward/1", any -> Change.put("records", "1"));

    List<String> listed = new ArrayList<>();
    JsonNode page = page(0, "");
    for (int pages = 1; ; pages++) {
      page.get("entities").forEach(entity -> listed.add(entity.get("key").asText()));
      if (!page.hasNonNull("next")) {
        break;
      }
      if (pages % PAGES_BETWEEN_SPLITS == 0) {
        splitShardOf(listed.get(listed.size() - 1));
      }
      page = page(pages % 3, "&after=" + URLEncoder.encode(page.get("next").asText(), UTF_8));
    }

    assertThat(listed).containsExactlyInAnyOrderElementsOf(patients);
    assertThat(cluster.status().shards()).hasSizeGreaterThanOrEqualTo(3);
  }

  private void splitShardOf(String entity) {
    int id = cluster.processes().shardOf(entity);
    long until =
        cluster.status().shards().stream()
            .filter(shard -> shard.id() == id)
            .findAny()
            .orElseThrow()
            .range()
            .until();
    cluster.command("shards", "split", "" + id, "--until=" + until, "--yes", "--wait");
  }

  /** A new shard may have no leader yet. */
  private JsonNode page(int node, String after) {
    HttpNode http = new HttpNode(cluster.processes().nodes().get(node));
    return eventually()
        .until(
            () -> http.send("GET", "/v1/entities?prefix=patient/&limit=20" + after, ""),
            answer -> answer.status() != 503)
        .ok();
  }
}
