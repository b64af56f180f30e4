package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.core.base.Settings;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** No request, and no run of them, may break an invariant or outgrow a limit further down. */
class HarmlessRequestsTest {
  private static final int MIB = 1 << 20;

  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void aRecordDoesNotGrowByThePartsOfRemovedDatabases() {
    for (int id = 3; id < 23; id++) {
      shard.relist(id, Database.newBuilder().setId(id).setName("scans"));
      assertThat(
              shard
                  .ask(patch("key-" + id, doubling("scans", "\"" + "x".repeat(1_000) + "\"", 10)))
                  .hasSaved())
          .isTrue();
    }

    assertThat(shard.storedRecordBytes()).as("bytes of the stored record").isLessThan(2 * MIB);
  }

  @Test
  void aFieldThatThisVersionDoesNotKnowMakesNoSecondWriteId() {
    Request.Builder plain = patch("", increment("records"));
    plain.getPatchBuilder().getWriteIdBuilder().setClient(7);
    Request.Builder marked = plain.clone();
    marked.getPatchBuilder().getWriteIdBuilder().setUnknownFields(unknownField(1));

    long last = shard.send(plain, marked);

    assertThat(shard.answerTo(last).getSaved()).isEqualTo(shard.answerTo(last - 1).getSaved());
  }

  @Test
  void norIsItKeptInAReceipt() {
    Part padded = increment("records").toBuilder().setUnknownFields(unknownField(MIB)).build();
    Request.Builder patch = patch("key", padded);
    patch.getPatchBuilder().setReturnParts(true);

    assertThat(shard.ask(patch).getSaved().getParts(0).getSerializedSize()).isLessThan(100);
  }

  @Test
  void smallPatchesThatMakeLargePartsWaitForTheLog() {
    shard.stallSyncs();
    Part large = doubling("records", "\"" + "x".repeat(1_000) + "\"", 10);
    long last =
        shard.send(
            IntStream.range(0, 120)
                .mapToObj(n -> patch("key", large).setEntity("patient/" + n))
                .toArray(Request.Builder[]::new));

    assertThat(shard.costlyTurns()).as("megabytes that were made for the log").isBetween(1, 39);
    shard.resume();
    assertThat(LongStream.range(0, 120)).allMatch(n -> shard.answerTo(last - n).hasSaved());
  }

  @Test
  void aPatchMayNotMakeATreeManyTimesTheSizeOfItsText() {
    Part bomb = doubling("records", "[".repeat(500) + "]".repeat(500), 10);

    assertThat(shard.ask(patch("key", bomb)).getFailure().getCode()).isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void norMayItReadSuchATree() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(commit(token, part("records", "{\"a\":[" + "[],".repeat(200_000) + "0]}")));

    assertThat(shard.ask(patch("key", increment("records"))).getFailure().getCode())
        .isEqualTo(Code.TOO_LARGE);
  }

  @Test
  void aCrowdOfLargeCommandsDoesNotShareOneEntry() {
    QueueControl.Builder control = QueueControl.newBuilder().setDatabase("records");
    IntStream.range(0, 1_000)
        .forEach(n -> control.addClearAlarmsBuilder().getLostBuilder().setEntity("x".repeat(500)));

    List<Optional<Failure>> outcomes = shard.controls(Collections.nCopies(200, control.build()));

    assertThat(outcomes).hasSize(200).contains(Optional.empty());
    assertThat(outcomes).anyMatch(it -> it.isPresent() && it.get().getCode() == Code.BUSY);
    assertThat(Collections.max(shard.entryBytes())).as("the largest entry").isLessThan(2 * MIB);
  }

  @Test
  void aCommandThatIsHugeOrFromANewerVersionIsNotLogged() {
    QueueControl.Builder control = QueueControl.newBuilder().setDatabase("records");

    assertThat(shard.control(control.clone().setRetryEntity("x".repeat(9 * MIB)))).isPresent();
    assertThat(shard.control(control.setUnknownFields(unknownField(1)))).isPresent();
  }

  @Test
  void aShardThatHasUsedUpItsTokensRefusesLocksAndStillReads() {
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")));
    shard.skipTokens(Limits.TOKEN_LIMIT - Settings.DEFAULTS.tokenBlock() - 2);
    assertThat(shard.ask(lock("last")).getGranted().getToken()).isEqualTo(Limits.TOKEN_LIMIT - 1);

    shard.skipTokens(Shard.FORGOTTEN_TOKENS);

    assertThat(shard.ask(lock(PATIENT)).getFailure().getDetail()).contains("used up its tokens");
    Request.Builder read =
        Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
    assertThat(shard.ask(read).getRecord().getVersion()).isEqualTo(token);
  }

  /** An array of that value, which is then copied into itself that many times. */
  private static Part doubling(String database, String value, int times) {
    return part(
        database,
        "[{\"op\":\"replace\",\"path\":\"\",\"value\":[%s]}%s]"
            .formatted(value, ",{\"op\":\"copy\",\"from\":\"\",\"path\":\"/-\"}".repeat(times)));
  }

  private static UnknownFieldSet unknownField(int bytes) {
    UnknownFieldSet.Field.Builder field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[bytes]));
    return UnknownFieldSet.newBuilder().addField(99, field.build()).build();
  }
}
