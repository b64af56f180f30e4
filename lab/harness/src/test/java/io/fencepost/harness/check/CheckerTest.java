package io.fencepost.harness.check;

import static io.fencepost.harness.check.Operation.Outcome.ABANDONED;
import static io.fencepost.harness.check.Operation.Outcome.DISCARDED;
import static io.fencepost.harness.check.Operation.Outcome.REFUSED;
import static io.fencepost.harness.check.Operation.Outcome.SUCCEEDED;
import static io.fencepost.harness.check.Operation.Outcome.UNKNOWN;
import static io.fencepost.harness.check.Story.LAB;
import static io.fencepost.harness.check.Story.RECORDS;
import static io.fencepost.harness.workload.Draws.Conduct.ABANDON;
import static io.fencepost.harness.workload.Draws.Conduct.NORMAL;
import static io.fencepost.harness.workload.Draws.Conduct.STALL;
import static io.fencepost.harness.workload.TrafficStream.Op.PATCH;
import static io.fencepost.harness.workload.TrafficStream.Op.READ;
import static io.fencepost.harness.workload.TrafficStream.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.harness.check.Story.Actor;
import io.fencepost.protocol.AppliedWrite;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Histories that the checker must accept, and at least one that it must reject for each rule. */
class CheckerTest extends StoryFixture {
  @Nested
  class Accepts {
    @Test
    void updatesPatchesAndReadsInOrder() {
      story.read(0);
      story.deliveredUpdate(0, 5);
      story.begin(PATCH).sends(6).saved(6).reachesBoth(6);
      story.deliveredUpdate(6, 9);
      story.read(9);
      assertThat(story.verdict()).isEqualTo(new Verdict(3, 5, 0, List.of()));
    }

    @Test
    void anUnknownWriteInAllItsDatabasesOrInNone() {
      story.begin(UPDATE).sees(0).sends(1).ends(UNKNOWN);
      story.begin(UPDATE).sees(0).sends(2).ends(UNKNOWN).reachesBoth(2);
      story.deliveredUpdate(2, 3);
      assertClean();
    }

    @Test
    void anUnknownPatchThatLandsAfterLaterWrites() {
      Actor late = story.begin(PATCH).sends(2).ends(UNKNOWN);
      story.deliveredUpdate(0, 1);
      late.reachesBoth(2);
      assertClean();
    }

    @Test
    void eitherVersionWhileAWriteIsInFlight() {
      Actor writer = story.begin(UPDATE).sees(0).sends(1);
      story.read(0);
      story.read(1);
      writer.saved(1).reachesBoth(1);
      assertClean();
    }

    @Test
    void aTurnWhoseCallersSeeEachOtherBeforeAnyReadCan() {
      Actor first = story.begin(UPDATE, NORMAL, 1);
      Actor second = story.begin(UPDATE, NORMAL, 1);
      first.sees(0).sends(1);
      second.sees(1).sends(2);
      story.read(0);
      first.saved(1).reachesBoth(1);
      second.saved(2).reachesBoth(2);
      assertClean();
    }

    @Test
    void aTurnThatIsRefusedWhole() {
      Actor first = story.begin(UPDATE, NORMAL, 1);
      story.deliveredUpdate(0, 9);
      Actor second = story.begin(UPDATE, NORMAL, 1);
      first.sees(0).sends(1);
      second.sees(1).sends(2);
      first.ends(DISCARDED);
      second.ends(DISCARDED);
      assertClean();
    }

    @Test
    void aStalledWriterThatIsRefused() {
      Actor stalled = story.begin(UPDATE, STALL, 1).sees(0).holds(1);
      story.deliveredUpdate(0, 2);
      stalled.sends(1).ends(REFUSED);
      assertClean();
    }

    @Test
    void anOldReadWithinTheSkewOfTheClocks() {
      story.skewMicros = 10_000;
      story.deliveredUpdate(0, 1);
      story.read(0);
      assertClean();
    }

    @Test
    void aDatabaseThatLagsWhileItIsDownAndSaysSo() {
      story.outageBegins("records", 40);
      Actor update = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      story.pass(30);
      story.statusOfRecords(1, 30_000);
      story.pass(10);
      update.reaches(RECORDS, 1);
      assertClean();
    }
  }

  @Nested
  class RejectsWhatCallersSaw {
    @Test
    void twoUpdatesBuiltOnOneVersion() {
      Actor first = story.begin(UPDATE);
      Actor second = story.begin(UPDATE);
      first.sees(0).sends(1);
      second.sees(0).sends(2);
      first.saved(1).reachesBoth(1);
      second.saved(2).reachesBoth(2);
      assertBroken(Rule.LOST_UPDATE);
    }

    @Test
    void anUpdateThatOverlooksAnUnknownPatchThatLanded() {
      story.begin(PATCH).sends(1).ends(UNKNOWN).reachesBoth(1);
      story.deliveredUpdate(0, 2);
      assertBroken(Rule.LOST_UPDATE);
    }

    @Test
    void aReadOlderThanAnAcknowledgedWrite() {
      story.deliveredUpdate(0, 1);
      story.read(0);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void aReadOlderThanAnEarlierRead() {
      Actor writer = story.begin(UPDATE).sees(0).sends(1);
      story.read(1);
      story.read(0);
      writer.saved(1).reachesBoth(1);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void aStaleGrantEvenIfItsCommitIsRefused() {
      story.deliveredUpdate(0, 1);
      story.begin(UPDATE).sees(0).sends(2).ends(DISCARDED);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void aReadOfAWriteThatIsThenLost() {
      story.begin(UPDATE).sees(0).sends(1).ends(UNKNOWN);
      story.read(1);
      assertBroken(Rule.UNSAVED_VIEW);
    }

    @Test
    void aGrantOfAnotherClientsWriteThatIsThenLost() {
      story.begin(UPDATE).sees(0).sends(1).ends(UNKNOWN);
      story.begin(UPDATE).sees(1).sends(2).ends(DISCARDED);
      assertBroken(Rule.UNSAVED_VIEW);
    }

    @Test
    void aReadOfAWriteThatWasNotYetSent() {
      Actor writer = story.begin(UPDATE).sees(0);
      Actor read = story.begin(READ).sees(0);
      long shownMicros = read.operation.shownMicros();
      writer.sends(1).saved(1).reachesBoth(1);
      read.sees(1).operation.recordShown(1, read.operation.digestShown(), shownMicros);
      read.ends(SUCCEEDED);
      assertBroken(Rule.UNSAVED_VIEW);
    }

    @Test
    void theRightVersionWithOldParts() {
      story.deliveredUpdate(0, 1);
      story.deliveredUpdate(1, 2);
      story.begin(UPDATE).sees(2, 1).sends(3).saved(3).reachesBoth(3);
      assertBroken(Rule.WRONG_PARTS);
    }

    @Test
    void aTokenGivenTwice() {
      story.begin(UPDATE, ABANDON, 1).sees(0).holds(1).ends(ABANDONED);
      story.deliveredUpdate(0, 1);
      assertBroken(Rule.TOKEN_REPEATED);
    }

    @Test
    void aTokenBelowAnEarlierOne() {
      story.begin(UPDATE, ABANDON, 1).sees(0).holds(7).ends(ABANDONED);
      story.begin(PATCH).sends(3).saved(3).reachesBoth(3);
      assertBroken(Rule.TOKEN_FELL);
    }

    @Test
    void aStalledWriterSavedAfterItsLockPassedOn() {
      Actor stalled = story.begin(UPDATE, STALL, 1).sees(0).holds(1);
      story.begin(UPDATE, ABANDON, 2).sees(0).holds(2).ends(ABANDONED);
      stalled.sends(1).saved(1).reachesBoth(1);
      assertBroken(Rule.NOT_FENCED);
    }
  }

  @Nested
  class RejectsWhatDatabasesApplied {
    @Test
    void anAcknowledgedWriteThatOneDatabaseLacks() {
      story.acknowledgedUpdate(0, 1).reaches(RECORDS, 1);
      assertBroken(Rule.MISSING_WRITE);
    }

    @Test
    void anUnknownWriteInOnlySome() {
      story.begin(UPDATE).sees(0).sends(1).ends(UNKNOWN).reaches(LAB, 1);
      assertBroken(Rule.PARTIAL_WRITE);
    }

    @Test
    void aRefusedWrite() {
      story.begin(PATCH).sends(1).ends(REFUSED).reachesBoth(1);
      assertBroken(Rule.REFUSED_WRITE_APPLIED);
    }

    @Test
    void aDiscardedRun() {
      story.begin(UPDATE).sees(0).sends(1).ends(DISCARDED).reachesBoth(1);
      assertBroken(Rule.REFUSED_WRITE_APPLIED);
    }

    @Test
    void aPatchThatRanTwice() {
      story.begin(PATCH).sends(1).saved(1).reachesBoth(1).reachesBoth(2);
      assertBroken(Rule.APPLIED_TWICE);
    }

    @Test
    void writesInTheWrongOrder() {
      Actor first = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      story.deliveredUpdate(1, 2);
      first.reaches(RECORDS, 1);
      assertBroken(Rule.OUT_OF_ORDER);
    }

    @Test
    void writesInTheWrongOrderInATableThatShowsNoTokens() {
      Actor first = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      Actor second = story.acknowledgedUpdate(1, 2).reaches(LAB, 2);
      story.apply(RECORDS, Ledger.NO_TOKEN, Ledger.NO_TOKEN, second.part(RECORDS));
      story.apply(RECORDS, Ledger.NO_TOKEN, Ledger.NO_TOKEN, first.part(RECORDS));
      assertBroken(Rule.OUT_OF_ORDER);
    }

    @Test
    void aWriteLinkedToTheWrongPredecessor() {
      story.deliveredUpdate(0, 1);
      Actor second = story.acknowledgedUpdate(1, 2).reaches(LAB, 2);
      story.apply(RECORDS, 2, 0, second.part(RECORDS));
      assertBroken(Rule.OUT_OF_ORDER);
    }

    @Test
    void aWriteUnderAnotherToken() {
      story.acknowledgedUpdate(0, 1).reaches(RECORDS, 1).reaches(LAB, 2);
      assertBroken(Rule.WRONG_TOKEN);
    }

    @Test
    void thePartOfAnotherDatabase() {
      Actor update = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      story.apply(RECORDS, 1, 0, update.part(LAB));
      assertBroken(Rule.NEVER_SENT, Rule.MISSING_WRITE);
    }

    @Test
    void anEntityThatNobodyWrote() {
      story.stores.add(LAB, AppliedWrite.newBuilder().setEntity("patient/00").build());
      assertBroken(Rule.NEVER_SENT);
    }

    @Test
    void aFinalValueThatIsNotTheLastApplied() {
      story.deliveredUpdate(0, 1);
      story.held[LAB] = story.held[LAB].toBuilder().setValue(ByteString.copyFromUtf8("{}")).build();
      assertBroken(Rule.STORE_DISAGREES);
    }

    @Test
    void anEntityThatVanished() {
      story.deliveredUpdate(0, 1);
      story.held[LAB] = story.held[LAB].toBuilder().setCount(0).build();
      assertBroken(Rule.STORE_DISAGREES);
    }
  }

  @Nested
  class RejectsLag {
    @Test
    void queuesThatDoNotDrain() {
      story.drained = false;
      assertBroken(Rule.NOT_DRAINED);
    }

    @Test
    void aHealthyDatabaseThatWaitsForOneThatIsDown() {
      story.outageBegins("records", 20);
      Actor update = story.acknowledgedUpdate(0, 1);
      story.pass(20);
      update.reachesBoth(1);
      assertBroken(Rule.HEALTHY_DATABASE_DELAYED);
    }

    @Test
    void aStatusThatHidesABacklog() {
      Actor update = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      story.pass(5);
      story.statusOfRecords(0, 0);
      story.pass(1);
      update.reaches(RECORDS, 1);
      assertBroken(Rule.LAG_MISREPORTED);
    }

    @Test
    void aStatusThatHidesABacklogsAge() {
      Actor update = story.acknowledgedUpdate(0, 1).reaches(LAB, 1);
      story.pass(30);
      story.statusOfRecords(1, 500);
      story.pass(1);
      update.reaches(RECORDS, 1);
      assertBroken(Rule.LAG_MISREPORTED);
    }

    @Test
    void aStatusThatInventsABacklog() {
      story.deliveredUpdate(0, 1);
      story.pass(20);
      story.statusOfRecords(1, 0);
      assertBroken(Rule.LAG_MISREPORTED);
    }
  }
}
