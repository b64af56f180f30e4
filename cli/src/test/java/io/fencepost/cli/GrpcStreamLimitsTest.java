package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Read;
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
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcStreamLimitsTest extends StreamLimitsTest {
  private final ManagedChannel channel =
      Grpc.newChannelBuilder(http.node().address(), InsecureChannelCredentials.create()).build();
  private final CompletableFuture<Status> closed = new CompletableFuture<>();
  private final ClientCall<byte[], Response> stream = open();

  @Override
  void sendMessage(byte[] message) {
    stream.sendMessage(message);
  }

  @Override
  void startReading() {
    stream.request(Integer.MAX_VALUE);
  }

  @Override
  void hangUp() {
    channel.shutdownNow();
  }

  @Test
  void aStreamIsToldTheLeadersAndGetsItsAnswersBeforeItEnds() {
    startReading();
    send(Request.newBuilder().setId(7).setEntity("a").setRead(Read.getDefaultInstance()));
    stream.halfClose();

    eventually().until(closed::isDone);
    assertThat(closed.join().isOk()).isTrue();
    assertToldEachLeaderAndThenARecord();
  }

  @Test
  void malformedProtobufEndsOnlyThatStream() {
    startReading();
    stream.sendMessage(new byte[] {-1, -1, -1});

    eventually().until(closed::isDone);
    assertThat(closed.join().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
    assertThat(closed.join().getDescription()).contains("api.proto");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/entities/slow/commit", "/fencepost.v1.Coordinator/Call"})
  void silentAndUnfinishedHttpRequestsForMoreThanTheHeapShutNobodyOutOnceGone(String path)
      throws IOException {
    HostAndPort node = HostAndPort.fromString(http.node().address());
    byte[] head =
        "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/grpc\r\nContent-Length: 4000001\r\n\r\n"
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
