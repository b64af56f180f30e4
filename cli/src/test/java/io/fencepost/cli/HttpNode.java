package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.harness.cluster.ClusterProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** One node's HTTP API, as a plain client sees it. */
public record HttpNode(ClusterProcess node) {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final ObjectMapper JSON = new ObjectMapper();

  public record Answer(HttpResponse<String> response, JsonNode json) {
    public int status() {
      return response.statusCode();
    }

    String header(String name) {
      return response.headers().firstValue(name).orElse("");
    }

    public JsonNode ok() {
      assertThat(status()).as(response.body()).isEqualTo(200);
      return json;
    }

    public void assertRefused(int status, String code) {
      assertThat(status()).as(response.body()).isEqualTo(status);
      assertThat(header("content-type")).isEqualTo("application/problem+json");
      assertThat(json.path("code").asText()).isEqualTo(code);
      assertThat(json.path("outcome").asText()).isEqualTo("refused");
      assertThat(json.path("detail").asText()).isNotBlank();
    }
  }

  public Answer get(String key) {
    return send("GET", "/v1/entities/" + key, "");
  }

  Answer post(String key, String action, String body) {
    return send("POST", "/v1/entities/" + key + "/" + action, body);
  }

  long lock(String key) {
    return post(key, "lock", "{\"lease_ms\": 60000}").ok().path("token").asLong();
  }

  Answer commit(String key, long token, String parts) {
    return post(key, "commit", "{\"token\": %d, \"parts\": %s}".formatted(token, parts));
  }

  Answer patch(String key, String operation, String... headers) {
    return send(
        "PATCH", "/v1/entities/" + key, "{\"parts\": {\"records\": [" + operation + "]}}", headers);
  }

  public Answer increment(String key, String... headers) {
    return patch(key, "{\"op\": \"increment\", \"path\": \"/n\", \"value\": 1}", headers);
  }

  double metric(String name) {
    return send("GET", "/metrics", "")
        .response()
        .body()
        .lines()
        .filter(line -> line.startsWith("fencepost_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElse(Double.NaN);
  }

  /** With the content type that {@code curl -d} sends. */
  public Answer send(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.url() + path))
            .timeout(TestCluster.PATIENCE)
            .header("content-type", "application/x-www-form-urlencoded")
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    try {
      HttpResponse<String> response =
          HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Answer(
          response, JSON.readTree(response.body().startsWith("{") ? response.body() : ""));
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(interrupted);
    }
  }
}
