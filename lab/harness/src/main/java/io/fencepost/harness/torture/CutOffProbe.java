package io.fencepost.harness.torture;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.harness.fault.Timeline;
import io.fencepost.protocol.tls.HttpTls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks a node for grants, writes and reads from the first moment that it is cut off, when it may
 * well believe that it still leads. None may succeed.
 */
final class CutOffProbe {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP = HttpTls.client().build();
  private static final AtomicLong NEXT_ENTITY = new AtomicLong();
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final double ROUND_SECONDS = 0.1;

  /** Enough to make it likely that one lies in a shard that the node leads. */
  private static final int HELD_GRANTS = 8;

  private static final String LOCK = "{\"lease_ms\": 10000}";
  private static final String COMMIT =
      "{\"token\": %d, \"parts\": {\"" + Tally.DATABASE + "\": 1}}";
  private static final String PATCH =
      "{\"parts\": {\"%s\": [{\"op\": \"increment\", \"path\": \"/n\", \"value\": 1}]}}"
          .formatted(Tally.DATABASE);

  private final String url;
  private final List<CompletableFuture<HttpResponse<String>>> grants = new ArrayList<>();
  private final List<CompletableFuture<HttpResponse<String>>> answers = new ArrayList<>();

  /** Takes some grants ahead of the cut, to commit them behind it. */
  CutOffProbe(String url) {
    this.url = url;
    for (int i = 0; i < HELD_GRANTS; i++) {
      grants.add(send("POST", newEntity() + "/lock", LOCK));
    }
  }

  /** Call it once the cut is in force, and heal only after it. Returns what was served. */
  List<String> askUntil(Timeline timeline, double endSeconds)
      throws IOException, InterruptedException {
    for (HttpResponse<String> grant : served(grants)) {
      long token = JSON.readTree(grant.body()).path("token").asLong();
      URI commit = grant.uri().resolve("commit");
      answers.add(send("POST", commit.toString(), COMMIT.formatted(token)));
    }
    do {
      answers.add(send("GET", newEntity(), ""));
      answers.add(send("POST", newEntity() + "/lock", LOCK));
      answers.add(send("PATCH", newEntity(), PATCH));
    } while (timeline.pass(ROUND_SECONDS) && timeline.seconds() < endSeconds);
    return served(answers).stream()
        .map(answer -> answer.request() + " got " + answer.statusCode() + " " + answer.body())
        .toList();
  }

  int requestsSent() {
    return answers.size();
  }

  /** To say that an entity was never written is a read too. */
  private static List<HttpResponse<String>> served(
      List<CompletableFuture<HttpResponse<String>>> answers) {
    return answers.stream()
        .filter(answer -> answer.isDone() && !answer.isCompletedExceptionally())
        .map(CompletableFuture::join)
        .filter(answer -> answer.statusCode() == 200 || answer.statusCode() == 404)
        .toList();
  }

  private String newEntity() {
    return url + "/v1/entities/probe-" + NEXT_ENTITY.incrementAndGet();
  }

  private static CompletableFuture<HttpResponse<String>> send(
      String method, String uri, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(uri))
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .method(method, BodyPublishers.ofString(body))
            .build();
    return HTTP.sendAsync(request, BodyHandlers.ofString());
  }
}
