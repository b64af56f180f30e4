package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Request;
import io.grpc.StatusException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class GrpcFramesFuzzTest {
  static Stream<byte[]> seeds() {
    Request lock =
        Request.newBuilder().setId(1).setEntity("a").setLock(Lock.getDefaultInstance()).build();
    ByteBuffer wire = ByteBuffer.allocate(3 * (5 + lock.getSerializedSize()));
    while (wire.hasRemaining()) {
      wire.put((byte) 0).putInt(lock.getSerializedSize()).put(lock.toByteArray());
    }
    return Stream.of(wire.array(), new byte[] {0, 0, 0x7f, 0, 0, 1}, new byte[] {1, 0, 0, 0, 0});
  }

  @MethodSource("seeds")
  @FuzzTest
  void anyBytesMeanTheSameHoweverTheyAreCutAndCostNoMoreThanHasArrived(byte[] wire) {
    List<Object> whole = read(wire, wire.length);
    for (int pieceBytes : new int[] {1, 4, 7, 64}) {
      assertThat(read(wire, pieceBytes)).isEqualTo(whole);
    }
  }

  /** The requests, each with the check's verdict, and then the error that ended the stream. */
  private static List<Object> read(byte[] wire, int pieceBytes) {
    GrpcFrames frames = new GrpcFrames();
    List<Object> events = new ArrayList<>();
    try {
      for (int from = 0; from < wire.length; from += pieceBytes) {
        int until = Math.min(wire.length, from + pieceBytes);
        frames.read(
            Arrays.copyOfRange(wire, from, until),
            request -> events.add(List.of(request, RequestCheck.problemWith(request))));
        assertThat(frames.heldBytes()).isLessThanOrEqualTo(2 * until);
      }
    } catch (StatusException refused) {
      events.add(refused.getStatus().getCode());
    }
    return events;
  }
}
