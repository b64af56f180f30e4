package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Resumption;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExpectedTest {
  @Test
  void aRowThatGoesBackAgainInTheMidstOfItsRepairIsBehind() {
    Resumption note = Resumption.newBuilder().setFollows(4).setToken(5).setPart(8).build();
    ByteString part = ByteString.copyFromUtf8("{}");
    Expected confirmedUpTo6 =
        new Expected(
            "patient/7",
            8,
            8,
            part,
            false,
            6,
            true,
            Optional.empty(),
            Optional.of(note),
            part,
            false);

    assertThat(Stream.of(4, 5, 6, 7))
        .map(token -> HeldRow.newBuilder().setToken(token).build())
        .map(row -> confirmedUpTo6.standingOf(row, ByteString::equals))
        .containsExactly(Standing.BEHIND, Standing.BEHIND, Standing.LAGGING, Standing.LAGGING);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 5, CHANGED, DIFFERENT",
    "true, 5, UNCHANGED, LAGGING",
    "true, 5, UNRECORDED, LAGGING",
    "true, 6, CHANGED, LAGGING",
    "false, 5, CHANGED, LAGGING"
  })
  void nothingIsToBuildOnARowThatItsDigestShowsAsChanged(
      boolean buildsOnRow, long held, HeldRow.Since since, Standing standing) {
    ByteString part = ByteString.copyFromUtf8("123");
    Expected confirmedUpTo5 =
        new Expected(
            "patient/7",
            7,
            7,
            part,
            false,
            5,
            true,
            Optional.empty(),
            Optional.empty(),
            ByteString.EMPTY,
            buildsOnRow);
    HeldRow row =
        HeldRow.newBuilder()
            .setToken(held)
            .setValue(ByteString.copyFromUtf8("100"))
            .setSince(since)
            .build();

    assertThat(confirmedUpTo5.standingOf(row, ByteString::equals)).isEqualTo(standing);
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
            ByteString.EMPTY,
            false);
    HeldRow row = HeldRow.newBuilder().setValue(ByteString.copyFromUtf8("{}")).build();

    assertThat(deleted.standingOf(row, ByteString::equals)).isEqualTo(Standing.UNADOPTED);
  }
}
