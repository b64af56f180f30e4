package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Resumption;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ExpectedTest {
  @Test
  void aRowThatGoesBackAgainInTheMidstOfItsRepairIsBehind() {
    Resumption note = Resumption.newBuilder().setFollows(4).setToken(5).setPart(8).build();
    ByteString part = ByteString.copyFromUtf8("{}");
    Expected confirmedUpTo6 =
        new Expected(
            "patient/7", 8, 8, part, false, 6, true, Optional.empty(), Optional.of(note), part);

    assertThat(Stream.of(4, 5, 6, 7))
        .map(token -> HeldRow.newBuilder().setToken(token).build())
        .map(row -> confirmedUpTo6.standingOf(row, ByteString::equals))
        .containsExactly(Standing.BEHIND, Standing.BEHIND, Standing.LAGGING, Standing.LAGGING);
  }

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
