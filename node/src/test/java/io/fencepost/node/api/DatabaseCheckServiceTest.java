package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckGrpc;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.Finding;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Findings;
import io.fencepost.targets.Usage;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class DatabaseCheckServiceTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final ClaimedPorts ports = new ClaimedPorts();
  private final Peers peers = new Peers(AllowedHosts.ANY);
  private final CompletableFuture<Void> unstuck = new CompletableFuture<>();
  private final AtomicInteger begun = new AtomicInteger();

  private final ApiServer server =
      new ApiServer(
          new UnfoundedNode() {
            @Override
            public FenceOwner ownerOf(Database database) {
              begun.incrementAndGet();
              unstuck.join();
              return new FenceOwner() {
                @Override
                public Usage usage() {
                  return Usage.UNKNOWN;
                }

                @Override
                public Optional<FenceStamp> stamp() {
                  return Optional.of(FenceStamp.getDefaultInstance());
                }
              };
            }
          },
          ConnectionPolicy.DEFAULT,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.get(0)),
          List.of(),
          2);

  @AfterEach
  void stop() {
    unstuck.complete(null);
    peers.close();
    server.close();
    ports.close();
  }

  @Test
  void allDatabasesMayBePausedAtOnce() {
    server.start();
    List<CompletableFuture<DatabaseCheckResponse>> pauses =
        Stream.generate(this::pause).limit(Charters.MAX_DATABASES).toList();
    await()
        .atMost(PATIENCE)
        .until(() -> begun.get() == pauses.size() || pauses.stream().anyMatch(it -> it.isDone()));
    assertThat(pauses.stream().filter(it -> it.isDone())).as("pauses turned away").isEmpty();
    assertThatThrownBy(() -> pause().join()).hasMessageContaining("many checks");

    unstuck.complete(null);
    for (CompletableFuture<DatabaseCheckResponse> pause : pauses) {
      assertThat(pause.join().getFindingsList())
          .anyMatch(
              it -> it.getSubject().equals(Findings.REST) && it.getLevel() == Finding.Level.GOOD);
    }
  }

  private CompletableFuture<DatabaseCheckResponse> pause() {
    DatabaseCheckRequest request =
        DatabaseCheckRequest.newBuilder()
            .setDatabase(DatabaseSpec.parse("lab=127.0.0.1:1").toBuilder().setId(1))
            .setMarkPause(true)
            .build();
    return peers.call(
        "127.0.0.1:" + ports.get(0), DatabaseCheckGrpc.getCheckMethod(), request, PATIENCE);
  }
}
