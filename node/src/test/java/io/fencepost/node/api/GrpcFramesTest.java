package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Request;
import io.grpc.StatusException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrpcFramesTest {
  private final GrpcFrames frames = new GrpcFrames();
  private final List<Request> read = new ArrayList<>();

  @Test
  void readsTheSameRequestsHoweverTheBytesAreCut() throws StatusException {
    List<Request> sent =
        IntStream.range(0, 20)
            .mapToObj(n -> Request.newBuilder().setId(n).setEntity("e".repeat(n * n)).build())
            .toList();
    ByteBuffer wire = ByteBuffer.allocate(10_000);
    sent.forEach(it -> wire.put((byte) 0).putInt(it.getSerializedSize()).put(it.toByteArray()));

    for (int piece = 1; piece < 500; piece++) {
      read.clear();
      for (int at = 0; at < wire.position(); at += piece) {
        frames.read(
            Arrays.copyOfRange(wire.array(), at, Math.min(wire.position(), at + piece)), read::add);
      }
      assertThat(read).isEqualTo(sent);
      assertThat(frames.heldBytes()).isZero();
    }
  }

  @Test
  void setsNoMemoryAsideForBytesThatWereOnlyAnnounced() throws StatusException {
    frames.read(new byte[] {0, 0, 0x7f, 0, 0, 1}, read::add);
    assertThat(frames.heldBytes()).isLessThan(100);
  }

  @Test
  void refusesOversizedCompressedAndMalformedMessages() {
    assertThatThrownBy(() -> frames.read(new byte[] {0, -1, -1, -1, -1}, read::add))
        .hasMessageContaining("at most");
    assertThatThrownBy(() -> frames.read(new byte[] {1, 0, 0, 0, 0}, read::add))
        .hasMessageContaining("Compressed");
    assertThatThrownBy(() -> frames.read(new byte[] {0, 0, 0, 0, 1, -1}, read::add))
        .hasMessageContaining("not a fencepost");
  }
}
