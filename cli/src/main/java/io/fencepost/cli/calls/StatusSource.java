package io.fencepost.cli.calls;

import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.tls.HttpTls;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Fetches {@code /v1/status}, and stays with a node for as long as that sees the whole cluster. */
public final class StatusSource {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final List<String> addresses;
  private final HttpClient http;

  /** The first that answered. An address that a member has left may lead to another. */
  private final AtomicReference<String> cluster = new AtomicReference<>("");

  private volatile String refusal = "";

  public StatusSource(Endpoints endpoints) {
    addresses = new ArrayList<>(endpoints.addresses());
    http = HttpTls.client().connectTimeout(CONNECT_TIMEOUT).build();
  }

  public ClusterStatus fetch() throws InterruptedException {
    return tryFetch().orElseThrow(() -> new IllegalStateException(silence()));
  }

  /** A node that is cut off sees only itself, so the others are asked before its view is taken. */
  public Optional<ClusterStatus> tryFetch() throws InterruptedException {
    Optional<ClusterStatus> partial = Optional.empty();
    for (int tried = 0; tried < addresses.size(); tried++) {
      Optional<ClusterStatus> status = ask(addresses.get(0));
      if (status.filter(StatusSource::isEnough).isPresent()) {
        return status;
      }
      if (nodesSeen(status) > nodesSeen(partial)) {
        partial = status;
      }
      addresses.add(addresses.remove(0));
    }
    return partial;
  }

  /** For a long command, which may outlast the nodes that the operator named. */
  public void alsoAsk(List<ClusterStatus.Node> nodes) {
    nodes.stream()
        .map(ClusterStatus.Node::address)
        .filter(address -> !addresses.contains(address))
        .forEach(addresses::add);
  }

  public String silence() {
    if (!refusal.isEmpty()) {
      return refusal;
    }
    return "No member of a cluster answers at %s. Check --endpoints or --dir, FENCEPOST_TLS if the cluster has TLS, and that `fencepost init` has run."
        .formatted(String.join(", ", addresses));
  }

  /** Among many nodes, asking them all about one shard without a leader would take minutes. */
  private static boolean isEnough(ClusterStatus status) {
    return status.complete() || status.unanswered().size() * 2 < status.nodes().size();
  }

  private static long nodesSeen(Optional<ClusterStatus> status) {
    return status
        .map(it -> it.nodes().stream().filter(node -> !node.state().equals("unreachable")).count())
        .orElse(-1L);
  }

  private Optional<ClusterStatus> ask(String address) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(HttpTls.urlOf(address) + "/v1/status"))
            .timeout(TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() == 403) {
        refusal = NodeLinks.forbiddenAt(address, response.body());
      }
      return response.statusCode() == 200
          ? Optional.of(ClusterStatus.fromJson(response.body())).filter(this::isOfTheCluster)
          : Optional.empty();
    } catch (IOException silent) {
      NodeLinks.tlsFailureAt(address, silent).ifPresent(why -> refusal = why);
      return Optional.empty();
    }
  }

  private boolean isOfTheCluster(ClusterStatus status) {
    cluster.compareAndSet("", status.clusterId());
    return status.clusterId().equals(cluster.get());
  }
}
