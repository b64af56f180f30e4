package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.CodedInputStream;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.wire.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class WireExchangeFuzzTest {
  private static final long BUDGET_BYTES = 1L << 30;

  private record Ending(long requests, boolean open) {}

  static Stream<byte[]> seeds() {
    Frame lock =
        Frame.message(
            Request.newBuilder()
                .setId(1)
                .setEntity("a")
                .setLock(Lock.getDefaultInstance())
                .build());
    return Stream.of(
        Frame.encode(List.of(Frame.hello(), lock, Frame.empty(Frame.PING), lock)),
        Frame.encode(List.of(Frame.hello(), lock, Frame.empty(Frame.MAP), lock)),
        Frame.encode(List.of(Frame.hello(), Frame.hello())),
        new byte[] {(byte) Frame.HELLO, 0, 0x7f, 0, 0, 1});
  }

  @MethodSource("seeds")
  @FuzzTest
  void anyBytesMeanTheSameHoweverTheyAreCutAndLeaveNothingBehind(byte[] wire) {
    Ending whole = serve(wire, wire.length, true);
    for (int pieceBytes : new int[] {1, 7, 64}) {
      assertThat(serve(wire, pieceBytes, false)).isEqualTo(whole);
      // A Cancel is not passed on once its Lock is answered, so here there may be fewer requests.
      Ending answered = serve(wire, pieceBytes, true);
      assertThat(answered.open()).isEqualTo(whole.open());
      assertThat(answered.requests())
          .isBetween(whole.requests() - cancelsIn(wire), whole.requests());
    }
  }

  private static int cancelsIn(byte[] wire) {
    CodedInputStream frames = CodedInputStream.newInstance(wire);
    int cancels = 0;
    try {
      while (!frames.isAtEnd()) {
        int kind = frames.readRawByte();
        byte[] body = frames.readRawBytes(Integer.reverseBytes(frames.readFixed32()));
        cancels += kind == Frame.MESSAGE && Request.parseFrom(body).hasCancel() ? 1 : 0;
      }
      return cancels;
    } catch (IOException endsTheStream) {
      return cancels;
    }
  }

  private static Ending serve(byte[] wire, int pieceBytes, boolean answerEachPiece) {
    Admission admission = new Admission(BUDGET_BYTES);
    Exchanges exchanges = new Exchanges(new UnfoundedNode(), admission, BUDGET_BYTES);
    EmbeddedChannel channel = new EmbeddedChannel();
    channel
        .pipeline()
        .addLast(new WireExchange(exchanges, "fuzzer", channel, exchanges.nextHome()));
    for (int from = 0; from < wire.length && channel.isOpen(); from += pieceBytes) {
      int length = Math.min(pieceBytes, wire.length - from);
      ByteBuf piece = Unpooled.wrappedBuffer(wire, from, length);
      if (answerEachPiece) {
        channel.writeInbound(piece);
        assertThat(exchanges.heldBytes()).isLessThanOrEqualTo(2L * (from + length));
      } else {
        channel.pipeline().fireChannelRead(piece);
      }
    }
    channel.runPendingTasks();
    Ending ending = new Ending(exchanges.requestCount(), channel.isOpen());
    assertThat(ending.open() || saidGoodbye(channel)).isTrue();
    channel.finishAndReleaseAll();
    assertThat(exchanges.streamCount() + exchanges.heldBytes() + admission.usedBytes()).isZero();
    return ending;
  }

  private static boolean saidGoodbye(EmbeddedChannel channel) {
    return channel.outboundMessages().stream()
        .anyMatch(written -> ((ByteBuf) written).getByte(0) == Frame.GOODBYE);
  }
}
