package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.status.ClusterStatus.Shard;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLayout;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that misbehave on a stream, whatever carries it, against a node with a small heap. */
abstract class StreamLimitsTest {
  private static final int WINDOW = 10_000;
  private static final Lock PATIENT_LOCK =
      Lock.newBuilder()
          .setLeaseMs(Limits.MAX_LEASE_MILLIS)
          .setWaitMs(Limits.MAX_WAIT_MILLIS)
          .build();

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(spec -> spec.nodes(1).nodeHeapMegabytes(256));

  final HttpNode http = new HttpNode(CLUSTER.processes().nodes().get(0));
  final Queue<Response> responses = new ConcurrentLinkedQueue<>();

  /** Never waits for the node. */
  abstract void sendMessage(byte[] message);

  /** Until then, the client reads nothing. */
  abstract void startReading();

  abstract void hangUp() throws IOException;

  @AfterEach
  void allMemoryComesBackOnceTheClientIsGone() throws IOException {
    hangUp();
    eventually().until(() -> metric("streams") + metric("stream_buffered_bytes") == 0);
    // The scrape itself is an unanswered request.
    eventually().until(() -> metric("unanswered_bytes") < 300_000);
    http.increment("bystander").ok();
  }

  @Test
  void twentyThousandMayWaitAndAFloodBeyondThemCannotShutOutARelease() {
    startReading();
    long token = http.lock("hot%2F0");
    for (int entity = 1; entity < 5; entity++) {
      http.lock("hot%2F" + entity);
    }
    // A shard that is behind for a second refuses what it has not begun, so these come in parts.
    for (int waiting = 0; waiting < 20_000; waiting += 1_000) {
      IntStream.range(waiting + 2, waiting + 1_002).forEach(id -> waitFor("hot/0", id));
      awaitWaiters(waiting + 1_000);
    }
    for (int id = 20_000; id < 100_000; id++) {
      waitFor("hot/" + id / 20_000, id + 2);
    }
    send(
        Request.newBuilder()
            .setId(1)
            .setEntity("hot/0")
            .setRelease(Release.newBuilder().setToken(token)));

    eventually().until(() -> responses.stream().anyMatch(Response::hasGranted));
    assertThat(responses.stream().filter(Response::hasFailure))
        .isNotEmpty()
        .allMatch(it -> it.getFailure().getCode() == Code.BUSY && it.getId() >= 20_002);
  }

  private void waitFor(String entity, long id) {
    send(Request.newBuilder().setId(id).setEntity(entity).setLock(PATIENT_LOCK));
  }

  /** Asks again for those whom a stall has had refused. No other refusal is excused. */
  private void awaitWaiters(int count) {
    eventually()
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> {
              for (Response answer = responses.poll(); answer != null; answer = responses.poll()) {
                if (!answer.hasLeaderChanged()) {
                  assertThat(answer.getFailure().getOverloaded()).as("%s", answer).isTrue();
                  waitFor("hot/0", answer.getId());
                }
              }
              return CLUSTER.status().shards().stream().mapToLong(Shard::waiters).sum() == count;
            });
  }

  @Test
  void onlyATimedRequestIsToldItsTimeAtTheNodeAndAWaitForTheLockCounts() {
    startReading();
    http.lock("held");
    Lock brief = Lock.newBuilder().setWaitMs(200).build();
    send(Request.newBuilder().setId(1).setEntity("held").setLock(brief).setTimed(true));
    send(Request.newBuilder().setId(2).setEntity("held").setLock(brief));

    eventually().until(() -> responses.stream().filter(Response::hasFailure).count() == 2);
    assertThat(responses.stream().filter(Response::hasMicrosAtNode))
        .singleElement()
        .matches(answer -> answer.getId() == 1 && answer.getMicrosAtNode() > 100_000);
  }

  @Test
  void aClientThatAsksForGigabytesAndReadsNothingLosesItsStream() throws IOException {
    http.commit("large", http.lock("large"), "{\"records\": \"" + "x".repeat(1_000_000) + "\"}")
        .ok();
    long closedBefore = streamsClosed();
    // If they arrive together, they break the budget. If not, the client is dropped as it stalls.
    CLUSTER.processes().pause("node-1");
    for (int id = 1; id <= 10_000; id++) {
      send(Request.newBuilder().setId(id).setEntity("large").setRead(Read.getDefaultInstance()));
    }
    CLUSTER.processes().resume("node-1");

    eventually().until(() -> streamsClosed() > closedBefore);
    eventually().until(() -> metric("streams") == 0);
  }

  void assertToldEachLeaderAndThenARecord() {
    List<Integer> shards =
        CLUSTER.processes().charter().getShardsList().stream().map(ShardLayout::getId).toList();
    assertThat(responses)
        .filteredOn(Response::hasLeaderChanged)
        .map(it -> it.getLeaderChanged().getShard())
        .containsExactlyInAnyOrderElementsOf(shards);
    assertThat(responses).hasSize(shards.size() + 1).last().matches(Response::hasRecord);
  }

  long streamsClosed() throws IOException {
    return Files.readAllLines(http.node().log()).stream()
        .filter(line -> line.contains("Closing the stream"))
        .count();
  }

  @Test
  void aMillionAbandonedLocksLeaveNothingBehind() {
    startReading();
    Lock brief = Lock.newBuilder().setLeaseMs(200).build();
    int granted = 0;
    for (int id = 0; granted < 1_000_000; ) {
      for (int sent = 0; sent < WINDOW; sent++) {
        send(Request.newBuilder().setId(++id).setEntity("abandoned/" + id).setLock(brief));
      }
      eventually().pollInterval(Duration.ofMillis(5)).until(() -> responses.size() >= WINDOW);
      for (Response answer = responses.poll(); answer != null; answer = responses.poll()) {
        granted += answer.hasGranted() ? 1 : 0;
      }
    }

    eventually()
        .until(() -> CLUSTER.status().shards().stream().allMatch(it -> it.lockedEntities() == 0));
  }

  static void offer(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException turnedAway) {
      // The node may close a connection whose request it has refused.
    }
  }

  void send(Request.Builder request) {
    sendMessage(request.build().toByteArray());
  }

  double metric(String name) {
    return http.metric(name);
  }
}
