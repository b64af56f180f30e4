package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Hello;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.Frame;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Speaks the wire by hand, as docs/wire.md describes it. */
class WireStreamLimitsTest extends StreamLimitsTest {
  private static final byte[] HELLO = {(byte) 0xFE, 0, 0, 0, 2, 8, 1};

  private final Socket socket = connect();
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final Queue<Integer> signals = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<ClusterMap> map = new CompletableFuture<>();
  private final CompletableFuture<Failure> goodbye = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private boolean greeted;

  WireStreamLimitsTest() throws IOException {}

  @Override
  void sendMessage(byte[] message) {
    write(Bytes.concat(header(Frame.MESSAGE, message.length), message));
  }

  @Override
  void startReading() {
    new Thread(this::readUntilClosed, "wire-reader").start();
  }

  @Override
  void hangUp() throws IOException {
    writer.shutdownNow();
    socket.close();
  }

  @Test
  void aStreamIsToldTheLeadersAndGetsAnswersTheMapAndPongs() {
    startReading();
    send(Request.newBuilder().setId(7).setEntity("a").setRead(Read.getDefaultInstance()));
    write(header(Frame.MAP, 0));
    write(header(Frame.PING, 0));

    int shards = CLUSTER.processes().charter().getShardsCount();
    eventually()
        .until(
            () -> responses.size() == shards + 1 && map.isDone() && signals.contains(Frame.PONG));
    assertThat(map.join().getCharter().getMembersCount()).isEqualTo(1);
    assertToldEachLeaderAndThenARecord();
  }

  @Test
  void malformedProtobufEndsOnlyThatStream() {
    sendMessage(new byte[] {-1, -1, -1});
    assertEndsWith(Code.INVALID, "api.proto");
  }

  @Test
  void anOversizedFrameEndsTheStreamBeforeItArrives() {
    write(header(Frame.MESSAGE, Limits.MAX_MESSAGE_BYTES + 1));
    assertEndsWith(Code.TOO_LARGE, "at most");
  }

  @Test
  void anUnknownKindOfFrameEndsTheStream() {
    write(header(99, 0));
    assertEndsWith(Code.INVALID, "kind 99");
  }

  @Test
  void aClientOfAnotherVersionIsToldSo() {
    Frame hello = new Frame(Frame.HELLO, Hello.newBuilder().setVersion(2).build());
    offer(socket, Frame.encode(List.of(hello)));
    assertEndsWith(Code.INVALID, "version 1");
  }

  @Test
  void aClientWhoseRequestArrivesSlowlyHearsThatTheNodeLives() {
    startReading();
    write(header(Frame.MESSAGE, 1_000_000));

    eventually()
        .until(
            () -> {
              write(new byte[1]);
              return signals.contains(Frame.PONG);
            });
  }

  @Test
  void aSilentClientIsPingedAndThenDropped() throws IOException {
    long closedBefore = streamsClosed();
    startReading();
    write(new byte[0]);

    eventually().until(closed::isDone);
    assertThat(signals).containsExactly(Frame.PING);
    assertThat(streamsClosed()).as("the closings in the log").isGreaterThan(closedBefore);
  }

  @Test
  void unfinishedFramesForMoreThanTheHeapShutNobodyOut() throws IOException {
    byte[] unfinished = Bytes.concat(HELLO, header(Frame.MESSAGE, 4_000_001), new byte[4_000_000]);
    try (Closer sockets = Closer.create()) {
      for (int slow = 0; slow < 100; slow++) {
        offer(sockets.register(connect()), unfinished);
      }
      http.increment("bystander").ok();
      eventually().until(() -> metric("stream_buffered_bytes") <= 32 << 20);
    }
  }

  private void assertEndsWith(Code code, String words) {
    startReading();
    eventually().until(closed::isDone);
    assertThat(goodbye).isDone();
    assertThat(goodbye.join().getCode()).isEqualTo(code);
    assertThat(goodbye.join().getDetail()).contains(words);
  }

  private Socket connect() throws IOException {
    HostAndPort node = HostAndPort.fromString(http.node().address());
    return new Socket(node.getHost(), node.getPort());
  }

  private static byte[] header(int kind, int length) {
    return ByteBuffer.allocate(5).put((byte) kind).putInt(length).array();
  }

  private void write(byte[] bytes) {
    byte[] next = greeted ? bytes : Bytes.concat(HELLO, bytes);
    greeted = true;
    writer.execute(() -> offer(socket, next));
  }

  private void readUntilClosed() {
    try {
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      while (true) {
        int kind = in.readUnsignedByte();
        byte[] body = in.readNBytes(in.readInt());
        switch (kind) {
          case Frame.MESSAGE -> responses.add(Response.parseFrom(body));
          case Frame.MAP -> map.complete(ClusterMap.parseFrom(body));
          case Frame.GOODBYE -> goodbye.complete(Failure.parseFrom(body));
          default -> signals.add(kind);
        }
      }
    } catch (IOException ended) {
      closed.complete(true);
    }
  }
}
