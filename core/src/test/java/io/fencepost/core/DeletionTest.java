package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.patch;
import static io.fencepost.core.Requests.read;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartRights;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Sender;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A patch that deletes all parts. */
class DeletionTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void itsRepeatGetsTheFirstAnswerAndDeletesNothingNewer() {
    shard.ask(patch("a", increment("records"), increment("pharmacy")));
    long version = shard.ask(deletion("gone")).getSaved().getVersion();
    assertThat(parts()).isEmpty();
    shard.ask(patch("b", increment("pharmacy")));
    shard.interruptReign(Duration.ZERO, Duration.ZERO);

    assertThat(shard.ask(deletion("gone")).getSaved().getVersion()).isPositive().isEqualTo(version);
    assertThat(parts()).containsExactly("pharmacy");
  }

  @Test
  void aConditionRefusesItOnlyWhileThereIsSomethingToDelete() {
    long version = shard.ask(patch("a", increment("records"))).getSaved().getVersion();
    assertThat(deleteIf("stale", version - 1).getFailure().getCode())
        .isEqualTo(Code.PRECONDITION_FAILED);

    Response first = deleteIf("first", version);

    assertThat(first.getSaved().getVersion()).isGreaterThan(version);
    assertThat(deleteIf("second", version).getSaved()).isEqualTo(first.getSaved());
  }

  @Test
  void aFullBacklogRefusesItOnlyIfTheEntityHasAPartThere() {
    shard.ask(patch("b", increment("pharmacy")).setEntity("other"));
    shard.pass(Duration.ofSeconds(5));
    shard.allowBacklogs(1);

    assertThat(shard.ask(deletion("gone").setEntity("other")).getFailure().getCode())
        .isEqualTo(Code.BACKLOG_FULL);
    assertThat(shard.ask(deletion("gone").setEntity("none")).hasSaved()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"*, records, true", "*, pharmacy, false", "records, *, false"})
  void itsCallerMustReadEveryPartAndWriteThoseThatExist(String read, String write, boolean may) {
    shard.ask(patch("a", increment("records")));
    PartRights.Builder rights = PartRights.newBuilder().addRead(read).addWrite(write);
    shard.setAccess(1, AccessRule.newBuilder().setName("ward").setParts(rights));

    Response answer = shard.ask(deletion("gone").setSender(Sender.newBuilder().setName("ward")));

    assertThat(answer.getFailure().getCode() == Code.FORBIDDEN).isEqualTo(!may);
    assertThat(parts().isEmpty()).isEqualTo(may);
  }

  private Response deleteIf(String key, long version) {
    Request.Builder request = deletion(key);
    request.getPatchBuilder().setIfVersion(version);
    return shard.ask(request);
  }

  private static Request.Builder deletion(String key) {
    return Request.newBuilder()
        .setEntity(PATIENT)
        .setPatch(Patch.newBuilder().setDeletesAll(true).setIdempotencyKey(key));
  }

  private List<String> parts() {
    return shard.ask(read()).getRecord().getPartsList().stream().map(Part::getDatabase).toList();
  }
}
