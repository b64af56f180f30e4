package io.fencepost.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencepost.raft.Envelope;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class FramesFuzzTest {
  static Stream<byte[]> seeds() {
    return FramesTest.ENVELOPES.stream().map(it -> Letters.seal(3, it).head().toByteArray());
  }

  @MethodSource("seeds")
  @FuzzTest
  void anyHeadIsRefusedOrMeansAMessageThatCanBeSentAgain(byte[] head) {
    for (int loadBytes : new int[] {0, 5}) {
      Ear ear = Ear.greeted();
      ear.hear(Ear.framed(head.length, Arrays.copyOf(head, head.length + loadBytes)));

      assertThat(ear.heard).hasSize(ear.isOpen() ? 1 : 0);
      for (Envelope envelope : ear.heard) {
        assertThat(Ear.greeted().hear(Letters.seal(3, envelope)).heard).containsExactly(envelope);
      }
    }
  }
}
