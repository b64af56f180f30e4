package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that misbehave on the stream, against a node with a small heap. */
class StreamLimitsTest {
  private static final int WINDOW = 10_000;
  private static final Lock PATIENT_LOCK =
      Lock.newBuilder()
          .setLeaseMs(Limits.MAX_LEASE_MILLIS)
          .setWaitMs(Limits.MAX_WAIT_MILLIS)
          .build();

  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(spec -> spec.nodes(1).nodeHeapMegabytes(256));

  private final HttpNode http = new HttpNode(CLUSTER.processes().nodes().get(0));
  private final ManagedChannel channel =
      Grpc.newChannelBuilder(http.node().address(), InsecureChannelCredentials.create()).build();
  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Status> closed = new CompletableFuture<>();
  private final ClientCall<byte[], Response> stream = open();

  @AfterEach
  void allMemoryComesBackOnceTheClientIsGone() {
    channel.shutdownNow();
    eventually().until(() -> metric("streams") + metric("stream_buffered_bytes") == 0);
    // The scrape itself is an unanswered request.
    eventually().until(() -> metric("unanswered_bytes") < 300_000);
    http.increment("bystander").ok();
  }

  @Test
  void aStreamIsToldTheLeadersAndGetsItsAnswersBeforeItEnds() {
    stream.request(Integer.MAX_VALUE);
    send(Request.newBuilder().setId(7).setEntity("a").setRead(Read.getDefaultInstance()));
    stream.halfClose();

    eventually().until(closed::isDone);
    assertThat(closed.join().isOk()).isTrue();
    assertThat(responses)
        .extracting(Response::getResultCase)
        .containsExactly(Response.ResultCase.LEADER_CHANGED, Response.ResultCase.RECORD);
  }

  @Test
  void malformedProtobufEndsOnlyThatStream() {
    stream.request(Integer.MAX_VALUE);
    stream.sendMessage(new byte[] {-1, -1, -1});

    eventually().until(closed::isDone);
    assertThat(closed.join().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(closed.join().getDescription()).contains("api.proto");
  }

  @Test
  void twentyThousandMayWaitAndAFloodBeyondThemCannotShutOutARelease() {
    stream.request(Integer.MAX_VALUE);
    long token = http.lock("hot%2F0");
    for (int entity = 1; entity < 5; entity++) {
      http.lock("hot%2F" + entity);
    }
    for (int id = 0; id < 100_000; id++) {
      send(
          Request.newBuilder().setId(id + 2).setEntity("hot/" + id / 20_000).setLock(PATIENT_LOCK));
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

  @Test
  void aClientThatAsksForGigabytesAndReadsNothingLosesItsStream() {
    http.commit("large", http.lock("large"), "{\"records\": \"" + "x".repeat(1_000_000) + "\"}")
        .ok();
    for (int id = 1; id <= 10_000; id++) {
      send(Request.newBuilder().setId(id).setEntity("large").setRead(Read.getDefaultInstance()));
    }

    eventually().until(() -> CLUSTER.processes().logTail("node-1").contains("Closing the stream"));
  }

  @Test
  void aMillionAbandonedLocksLeaveNothingBehind() {
    stream.request(Integer.MAX_VALUE);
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

    eventually().until(() -> CLUSTER.status().shards().get(0).lockedEntities() == 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/entities/slow/commit", "/fencepost.v1.Coordinator/Call"})
  void silentAndUnfinishedHttpRequestsForMoreThanTheHeapShutNobodyOutOnceGone(String path)
      throws IOException {
    HostAndPort node = HostAndPort.fromString(http.node().address());
    byte[] head =
        "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/grpc\r\nContent-Length: 4000001\r\n\r\n"
            .formatted(path)
            .getBytes(US_ASCII);
    try (Closer sockets = Closer.create()) {
      for (int silent = 0; silent < 500; silent++) {
        sockets.register(new Socket(node.getHost(), node.getPort()));
      }
      http.increment("bystander").ok();
      for (int slow = 0; slow < 100; slow++) {
        Socket socket = sockets.register(new Socket(node.getHost(), node.getPort()));
        offer(socket, Bytes.concat(head, new byte[4_000_000]));
      }
      assertThat(metric("unanswered_bytes")).isLessThanOrEqualTo(32 << 20);
    }
  }

  private static void offer(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException turnedAway) {
      // The node may close a connection whose request it has refused.
    }
  }

  private void send(Request.Builder request) {
    stream.sendMessage(request.build().toByteArray());
  }

  private double metric(String name) {
    return http.send("GET", "/metrics", "")
        .response()
        .body()
        .lines()
        .filter(line -> line.startsWith("fencepost_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElse(Double.NaN);
  }

  private ClientCall<byte[], Response> open() {
    MethodDescriptor<Request, Response> exchange = CoordinatorGrpc.getExchangeMethod();
    ClientCall<byte[], Response> call =
        channel.newCall(
            exchange.toBuilder(new RawBytes(), exchange.getResponseMarshaller()).build(),
            CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Response response) {
            responses.add(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            closed.complete(status);
          }
        },
        new Metadata());
    return call;
  }

  private static final class RawBytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new ByteArrayInputStream(bytes);
    }

    @Override
    public byte[] parse(InputStream stream) {
      throw new UnsupportedOperationException("Requests are only sent");
    }
  }
}
