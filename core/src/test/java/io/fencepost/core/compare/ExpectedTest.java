package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ExpectedTest {
  @Test
  void aRowThatAnEarlierVersionAdoptedAsADeletionIsNotForResyncToDelete() {
    Expected deleted =
        new Expected(
            "patient/7",
            0,
            0,
            ByteString.EMPTY,
            true,
            0,
            false,
            Optional.empty(),
            Optional.empty(),
            ByteString.EMPTY);
    HeldRow row = HeldRow.newBuilder().setValue(ByteString.copyFromUtf8("{}")).build();

    assertThat(deleted.standingOf(row, ByteString::equals)).isEqualTo(Standing.UNADOPTED);
  }
}
