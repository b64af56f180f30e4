package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Clients that misbehave on the stream, against a node with a small heap. */
class StreamLimitsTest {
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
