package io.fencepost.node.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.compare.Expectations.Latest;
import io.fencepost.core.compare.Expected;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PairTest {
  @ParameterizedTest
  @CsvSource({"UNCHANGED, IN_STEP", "CHANGED, DIFFERENT"})
  void aRowThatAnUpdateReachedBetweenTheTwoReadsIsJudgedByItsDigest(
      HeldRow.Since since, Standing standing) {
    Expected part =
        new Expected("a", 5, 5, ByteString.copyFromUtf8("1"), false, 5, false, Optional.empty());
    HeldRow row =
        HeldRow.newBuilder()
            .setEntity("a")
            .setToken(6)
            .setValue(ByteString.copyFromUtf8("2"))
            .setSince(since)
            .build();
    Pair pair = new Pair(part, row, ByteString::equals);

    pair.settle(new Latest(6, 6, Optional.empty()));

    assertThat(pair.result().getStanding()).isEqualTo(standing);
  }
}
