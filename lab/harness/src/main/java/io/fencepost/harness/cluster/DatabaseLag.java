package io.fencepost.harness.cluster;

import com.fasterxml.jackson.databind.JsonNode;

/** One database's row in {@code /v1/status}. */
public record DatabaseLag(String state, long pending, long oldestMillis) {
  public static DatabaseLag of(JsonNode status, String database) {
    JsonNode row =
        status
            .path("databases")
            .valueStream()
            .filter(entry -> entry.path("name").asText().equals(database))
            .findFirst()
            .orElseThrow(() -> new ClusterException("the status does not list " + database));
    return new DatabaseLag(
        row.path("state").asText(), row.path("pending").asLong(), row.path("oldest_ms").asLong());
  }
}
