package io.fencepost.targets.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RowFuzzTest {
  static Stream<byte[]> seeds() {
    return Stream.of(new Row(7, 2, -1, ByteString.copyFromUtf8("{}")).encode(), new byte[23]);
  }

  @MethodSource("seeds")
  @FuzzTest
  void aRowLosesNoByteOrIsCalledDamaged(byte[] stored) {
    try {
      assertThat(Row.decode(stored.clone()).encode()).isEqualTo(stored);
    } catch (IllegalStateException damaged) {
      assertThat(damaged).hasMessageContaining("damaged");
    }
  }
}
