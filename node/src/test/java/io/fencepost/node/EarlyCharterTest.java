package io.fencepost.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.charter.Charters;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.targets.AllowedHosts;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyCharterTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aCharterThatComesAsThePortOpensWaitsForTheRestOfTheStart(@TempDir Path data) {
    try (ClaimedPorts ports = new ClaimedPorts();
        Peers peers = new Peers(AllowedHosts.ANY)) {
      // The first call in a process logs, which it cannot do while a start is held.
      NodeConfig first = configOf(data, ports.get(0), ports.get(1));
      try (Node node = Node.start(first, () -> first)) {
        offer(peers, node.identity().getMember()).join();
      }
      NodeConfig config = configOf(data, ports.get(2), ports.get(3));
      CompletableFuture<Boolean> answered = new CompletableFuture<>();

      startAndStop(
          config,
          () ->
              answered.complete(
                  offer(peers, config.member())
                      .completeOnTimeout(false, 2, TimeUnit.SECONDS)
                      .join()));

      assertThat(answered).as("answered during the start").isCompletedWithValue(false);
    }
  }

  /** Whether the node has looked at the offer. It passes over one that does not name it. */
  private static CompletableFuture<Boolean> offer(Peers peers, Member to) {
    List<Member> others = List.of(to.toBuilder().setName("another").build());
    Charter charter = Charters.draft("c", others, 1, Map.of("records", "127.0.0.1:1"));
    return peers
        .call(to.getAddress(), AdminGrpc.getShareMethod(), charter, PATIENCE)
        .handle((identity, failure) -> failure == null);
  }

  private static NodeConfig configOf(Path data, int port, int replicationPort) {
    return NodeConfig.of(
        Map.ofEntries(
            Map.entry("name", "early"),
            Map.entry("data", data.toString()),
            Map.entry("address", "127.0.0.1:" + port),
            Map.entry("replication_address", "127.0.0.1:" + replicationPort),
            Map.entry("peers", List.of())));
  }

  /** The start is held at the line in which the node says that it listens. */
  private static void startAndStop(NodeConfig config, Runnable onceListening) {
    PrintStream err = System.err;
    System.setErr(
        new PrintStream(err, true, UTF_8) {
          @Override
          public void println(String line) {
            if (line.contains("early listens on")) {
              onceListening.run();
            }
          }
        });
    try {
      Node.start(config, () -> config).close();
    } finally {
      System.setErr(err);
    }
  }
}
