package io.fencepost.harness.traffic;

import static io.fencepost.harness.check.HistoryClock.nowMicros;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.harness.check.Circumstances.Lag;
import io.fencepost.harness.check.Circumstances.StatusSample;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.tls.HttpTls;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Asks one node for {@code /v1/status} at each whole second of the history's clock, over one
 * connection, and turns to the next node when that one has no full answer.
 */
public final class StatusWatch implements AutoCloseable {
  public static final long PERIOD_MICROS = 1_000_000;

  private static final int TIMEOUT_MILLIS = 3_000;
  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(90);
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Supplier<String> endpoints;
  private final List<StatusSample> samples = new ArrayList<>();
  private final Thread thread = new Thread(this::watch, "status-watch");
  private final UnfitNodes unfit = new UnfitNodes();
  private long peakHeapBytes;

  public StatusWatch(String endpoints) {
    this(() -> endpoints);
  }

  /** For a cluster whose nodes come and go. */
  public StatusWatch(Supplier<String> endpoints) {
    this.endpoints = endpoints;
    thread.setDaemon(true);
    thread.start();
  }

  public synchronized List<StatusSample> samples() {
    return List.copyOf(samples);
  }

  public synchronized Optional<StatusSample> latest() {
    return samples.isEmpty() ? Optional.empty() : Optional.of(samples.get(samples.size() - 1));
  }

  /** A sentence for each time that a node was not fit to lead, with seconds counted from then. */
  public synchronized List<String> unfitNodes(long zeroMicros) {
    return unfit.describe(zeroMicros);
  }

  /** The most heap that any one node said it was using. */
  public synchronized long peakHeapBytes() {
    return peakHeapBytes;
  }

  /**
   * Waits for as long as the queues keep shrinking, and tells whether they emptied. The cluster's
   * word only ends the wait; the checker looks for each write in the databases.
   */
  public boolean awaitDrained() {
    // Leaves time for a write whose caller has just given up to reach a queue.
    long afterMicros = nowMicros() + PERIOD_MICROS / 2;
    long lowest = Long.MAX_VALUE;
    while (lowest > 0) {
      long toBeat = lowest;
      Optional<Long> lower =
          Polling.first(
              LONGEST_STANDSTILL,
              () ->
                  latest()
                      .filter(sample -> sample.askedMicros() > afterMicros)
                      .map(StatusSample::pending)
                      .filter(pending -> pending < toBeat));
      if (lower.isEmpty()) {
        return false;
      }
      lowest = lower.get();
    }
    return true;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void watch() {
    int node = 0;
    while (Pacer.sleepUntil((nowMicros() / PERIOD_MICROS + 1) * PERIOD_MICROS)) {
      List<String> nodes = List.of(endpoints.get().split(","));
      if (!sample(nodes.get(node % nodes.size()))) {
        node++;
      }
    }
  }

  private boolean sample(String node) {
    long askedMicros = nowMicros();
    try {
      URLConnection connection = HttpTls.open(node, "/v1/status");
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return keep(JSON.readTree(body), askedMicros);
      }
    } catch (IOException unavailable) {
      return false;
    }
  }

  private synchronized boolean keep(JsonNode status, long askedMicros) {
    for (JsonNode node : status.path("nodes")) {
      unfit.see(node, askedMicros);
      peakHeapBytes = Math.max(peakHeapBytes, node.path("heap_used_bytes").asLong());
    }
    JsonNode shards = status.path("shards");
    if (shards.isEmpty() || !shards.valueStream().allMatch(StatusWatch::hasLeader)) {
      return false;
    }
    Map<String, Lag> databases = new HashMap<>();
    for (JsonNode database : status.path("databases")) {
      if (status.path("complete").asBoolean() && !database.path("complete").asBoolean(true)) {
        return false; // The halves of a split are still counting their backlogs.
      }
      databases.put(
          database.path("name").asText(),
          new Lag(database.path("pending").asLong(), database.path("oldest_ms").asLong()));
    }
    samples.add(new StatusSample(askedMicros, nowMicros(), databases));
    return true;
  }

  private static boolean hasLeader(JsonNode shard) {
    return !shard.path("leader").asText("").isEmpty();
  }
}
