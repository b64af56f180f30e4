package io.fencepost.node.routing;

import static io.fencepost.core.base.Failures.forGood;
import static io.fencepost.core.base.Failures.ofThisCopy;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import io.fencepost.protocol.WriteId;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CopiesTest {
  private final Copies commit =
      copiesOf(Request.newBuilder().setCommit(Commit.getDefaultInstance()));
  private final Copies patch = copiesOf(Request.newBuilder().setPatch(Patch.getDefaultInstance()));
  private final Copies lock =
      copiesOf(Request.newBuilder().setLock(Lock.newBuilder().setWaitMs(500)));

  @Test
  void aWriteThatNoLeaderTookIsRefused() {
    assertThat(answer(commit, ofThisCopy(Code.NOT_LEADER, ""))).isEmpty();
    assertThat(commit.givenUp().getFailure().getCode()).isEqualTo(Code.NO_QUORUM);
  }

  @ParameterizedTest
  @EnumSource(names = "UNRECOGNIZED", mode = EnumSource.Mode.EXCLUDE)
  void noFailureOfALaterCopySettlesALostOne(Code code) {
    commit.lost();
    assertThat(answer(commit, ofThisCopy(code, "")).orElse(Code.OUTCOME_UNKNOWN))
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(commit.givenUp().getFailure().getCode()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void theLeadersRefusalForGoodSettlesALostCopy() {
    commit.lost();
    assertThat(answer(commit, forGood(Code.FENCED, ""))).contains(Code.FENCED);
  }

  @Test
  void aRefusalOfOneCopyNeverGetsACodeThatCallersTakeAsFinal() {
    assertThat(answer(commit, ofThisCopy(Code.BACKLOG_FULL, ""))).contains(Code.BUSY);
  }

  @Test
  void anOutcomeThatStaysUnknownGetsNoFurtherCopy() {
    Failure lasting =
        ofThisCopy(Code.OUTCOME_UNKNOWN, "").toBuilder().setStaysUnknown(true).build();
    assertThat(answer(patch, lasting)).contains(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void aDoubtedKeyIsTooOldOnlyIfALibraryMadeItUpAndNoCopyIsLost() {
    Failure lasting =
        ofThisCopy(Code.OUTCOME_UNKNOWN, "").toBuilder().setStaysUnknown(true).build();
    String madeUp = "write-id::" + "0a".repeat(16);
    Copies lost = copiesWithKey(madeUp);
    lost.lost();

    assertThat(answer(copiesWithKey(madeUp), lasting)).contains(Code.TOO_OLD);
    assertThat(answer(copiesWithKey(madeUp), ofThisCopy(Code.OUTCOME_UNKNOWN, ""))).isEmpty();
    assertThat(answer(lost, lasting)).contains(Code.OUTCOME_UNKNOWN);
    assertThat(answer(copiesWithKey("dose-7731"), lasting)).contains(Code.OUTCOME_UNKNOWN);
  }

  private static Copies copiesWithKey(String key) {
    return copiesOf(Request.newBuilder().setPatch(Patch.newBuilder().setIdempotencyKey(key)));
  }

  @Test
  void aCommitOlderThanItsReceiptIsUnknown() {
    assertThat(answer(commit, ofThisCopy(Code.TOO_OLD, ""))).contains(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void aPatchThatIsTooOldTakesANewIdentityDatedByTheLog() {
    WriteId first = patch.next(0).getPatch().getWriteId();
    Response tooOld =
        Response.newBuilder()
            .setFailure(ofThisCopy(Code.TOO_OLD, ""))
            .setLogTimeMs(700_000)
            .build();

    assertThat(patch.answered(tooOld)).isEmpty();
    WriteId second = patch.next(1).getPatch().getWriteId();
    assertThat(second.getSequence()).isNotEqualTo(first.getSequence());
    assertThat(second.getBornMs()).isGreaterThanOrEqualTo(700_000);
  }

  @Test
  void aChildsDatesStartFromItsParentsAndThenGoTheirOwnWay() {
    WriteIds ids = new WriteIds(entity -> entity.equals("in child") ? 100 : 0, entity -> 0);
    ids.observe("in parent", 900_000_000);
    assertThat(ids.next("in child").getBornMs()).isGreaterThanOrEqualTo(900_000_000);

    ids.observe("in child", 1_000);
    assertThat(ids.next("in child").getBornMs()).isLessThan(900_000_000);
    assertThat(ids.next("in parent").getBornMs()).isGreaterThanOrEqualTo(900_000_000);
  }

  @Test
  void aPatchWithALostCopyKeepsItsIdentity() {
    WriteId first = patch.next(0).getPatch().getWriteId();
    patch.lost();

    assertThat(patch.next(1).getPatch().getWriteId()).isEqualTo(first);
    assertThat(answer(patch, ofThisCopy(Code.TOO_OLD, ""))).contains(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void theCallerOfALostPatchWithoutAKeyIsNotToldToReadOrRepeat() {
    patch.lost();
    assertThat(patch.givenUp().getFailure().getDetail())
        .contains("now or later", "twice")
        .doesNotContain("to find out");
  }

  @Test
  void theFirstPatchIsDatedByThisNodesOwnReplicas() {
    assertThat(new WriteIds(entity -> 0, entity -> 900_000).next("a").getBornMs())
        .isEqualTo(900_000);
  }

  @Test
  void aLostLockIsAskedForAgainWithWhatIsLeftOfItsWait() {
    lock.lost();
    assertThat(lock.next(200).getLock().getWaitMs()).isEqualTo(300);
    assertThat(lock.next(900).getLock().getWaitMs()).isZero();
    assertThat(lock.givenUp().getFailure().getCode()).isEqualTo(Code.NO_QUORUM);
  }

  @Test
  void theNextCopyTakesAlongHowLongTheLastWaitedForRows() {
    RowWait wait = RowWait.newBuilder().setDatabase(1).setWaitedMs(1_300).build();
    Failure handedOver = ofThisCopy(Code.NOT_LEADER, "").toBuilder().addRowWaits(wait).build();

    answer(lock, handedOver);
    answer(lock, handedOver);

    assertThat(lock.next(1_300).getRowWaitsList()).containsExactly(wait);
  }

  private static Copies copiesOf(Request.Builder request) {
    return new Copies(request.build(), new WriteIds(entity -> 0, entity -> 0));
  }

  private static Optional<Code> answer(Copies copies, Failure failure) {
    return copies
        .answered(Response.newBuilder().setFailure(failure).build())
        .map(it -> it.getFailure().getCode());
  }
}
