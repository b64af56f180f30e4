package io.fencepost.core.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.compare.Expectations.Latest;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PairTest {
  @ParameterizedTest
  @CsvSource({"UNCHANGED, IN_STEP", "CHANGED, DIFFERENT"})
  void aRowThatAnUpdateReachedBetweenTheTwoReadsIsJudgedByItsDigest(
      HeldRow.Since since, Standing standing) {
    Expected part =
        new Expected(
            "a",
            5,
            5,
            ByteString.copyFromUtf8("1"),
            false,
            5,
            false,
            Optional.empty(),
            Optional.empty(),
            ByteString.EMPTY,
            false);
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

  @ParameterizedTest
  @ValueSource(longs = {5, 6, 7, 8, 9})
  void aWrongRowIsFoundHoweverManyOfItsEventsHaveArrived(long held) {
    Pair pair = pairWith(7, HeldRow.newBuilder().setToken(held).setValue(ByteString.EMPTY));

    pair.settle(new Latest(9, 5, Optional.empty()));

    assertThat(pair.result().getStanding()).isEqualTo(Standing.DIFFERENT);
  }

  @ParameterizedTest
  @CsvSource({"true, UNCHECKED", "false, GIVEN_UP"})
  void aPartThatWasGivenUpIsNeverInStepWithoutDigests(boolean givesValues, Standing standing) {
    HeldRow.Builder row = HeldRow.newBuilder().setToken(5);
    Pair pair = pairWith(5, givesValues ? row.setValue(ByteString.copyFromUtf8("77")) : row);

    pair.settle(new Latest(5, 5, Optional.of(GiveUp.getDefaultInstance())));

    assertThat(pair.result().getStanding()).isEqualTo(standing);
  }

  @Test
  void anImportedRowThatWentBackIsBehindWhateverIsQueued() {
    ByteString none = ByteString.EMPTY;
    Expected part =
        new Expected(
            "a",
            6,
            6,
            ByteString.copyFromUtf8("3"),
            true,
            5,
            true,
            Optional.empty(),
            Optional.empty(),
            none,
            false);
    HeldRow row = HeldRow.newBuilder().setValue(ByteString.copyFromUtf8("1")).build();

    assertThat(new Pair(part, row, ByteString::equals).reason()).isEqualTo(Reason.DATABASE_BEHIND);
  }

  @Test
  void anAdoptedRowIsStillAheadOfTheUpdatesThatAreParkedBelowIt() {
    ByteString value = ByteString.copyFromUtf8("3");
    ParkedChain chain =
        ParkedChain.newBuilder()
            .setReason(Reason.DATABASE_AHEAD)
            .setToken(6)
            .setDatabaseToken(9)
            .build();
    Expected part =
        new Expected(
            "a",
            9,
            9,
            value,
            false,
            5,
            true,
            Optional.of(chain),
            Optional.empty(),
            ByteString.EMPTY,
            false);
    HeldRow row = HeldRow.newBuilder().setToken(9).setValue(value).build();

    assertThat(new Pair(part, row, ByteString::equals).reason()).isEqualTo(Reason.DATABASE_AHEAD);
  }

  /** A suspect, whose part came with the token 5. */
  private static Pair pairWith(long token, HeldRow.Builder row) {
    Expected part =
        new Expected(
            "a",
            token,
            5,
            ByteString.copyFromUtf8("1"),
            false,
            5,
            true,
            Optional.empty(),
            Optional.empty(),
            ByteString.EMPTY,
            false);
    Pair pair = new Pair(part, row.build(), ByteString::equals);
    assertThat(pair.isSuspect()).isTrue();
    return pair;
  }
}
