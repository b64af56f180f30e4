package io.fencepost.harness.check;

import static io.fencepost.harness.check.Operation.Outcome.DISCARDED;
import static io.fencepost.harness.check.Operation.Outcome.REFUSED;
import static io.fencepost.harness.check.Operation.Outcome.SUCCEEDED;
import static io.fencepost.harness.workload.Draws.Conduct.NORMAL;
import static io.fencepost.harness.workload.TrafficStream.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.check.Story.Actor;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** What the checker makes of previews, and of updates that wrote nothing. */
class UnsavedUpdatesTest extends StoryFixture {
  @Nested
  class ChecksAPreviewOnlyByWhatItsCallerLearns {
    @Test
    void acceptsAWriteOnOneThatWasNotYetDurable() {
      Actor first = story.begin(UPDATE).previews(0).sends(1);
      Actor second = story.begin(UPDATE).previews(1).sends(2);
      story.read(0);
      first.saved(1).reachesBoth(1);
      second.saved(2).reachesBoth(2);
      assertClean();
    }

    @Test
    void acceptsAStaleOrUnsavedOneInARunThatIsDiscarded() {
      story.deliveredUpdate(0, 5);
      story.begin(UPDATE).previews(0).sends(6).ends(DISCARDED);
      story.begin(UPDATE).previews(6).ends(DISCARDED);
      assertClean();
    }

    @Test
    void rejectsAStaleOneThatTheCallerWasToldOf() {
      story.deliveredUpdate(0, 5);
      story.begin(UPDATE).previews(0).ends(SUCCEEDED);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void rejectsAnUnsavedOneThatTheCallerWasToldOf() {
      story.begin(UPDATE).previews(0).sends(1).ends(REFUSED);
      story.begin(UPDATE).previews(1).ends(SUCCEEDED);
      assertBroken(Rule.UNSAVED_VIEW);
    }

    @Test
    void rejectsAGrantThatShowsWhatIsNotYetDurable() {
      Actor first = story.begin(UPDATE).previews(0).sends(1);
      Actor second = story.begin(UPDATE).sees(1).sends(2);
      story.read(0);
      first.saved(1).reachesBoth(1);
      second.saved(2).reachesBoth(2);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void rejectsAGrantThatShowsTheSameClientsUnsavedWorkAhead() {
      story.begin(UPDATE, NORMAL, 1).previews(0).sends(1).ends(REFUSED);
      story.begin(UPDATE, NORMAL, 1).sees(1).ends(DISCARDED);
      assertBroken(Rule.UNSAVED_VIEW);
    }
  }

  /** Its function changed nothing or threw, and its caller was told so. */
  @Nested
  class ChecksAnUpdateThatWroteNothingAsARead {
    private final Actor earlier = story.begin(UPDATE, NORMAL, 1);

    private Actor sharer() {
      return story.begin(UPDATE, NORMAL, 1);
    }

    @Test
    void acceptsARecordThatWasTheLatestDuringTheCall() {
      earlier.sees(0);
      story.deliveredUpdate(0, 9);
      earlier.ends(SUCCEEDED);
      assertThat(story.verdict()).isEqualTo(new Verdict(1, 2, 0, List.of()));
    }

    @Test
    void acceptsAVersionFromTheMiddleOfASavedTurn() {
      Actor looker = sharer();
      Actor last = sharer();
      earlier.sees(0).sends(1);
      looker.sees(1);
      last.sees(1).sends(2);
      story.read(0);
      earlier.saved(1).reachesBoth(1);
      last.saved(2).reachesBoth(2);
      looker.ends(SUCCEEDED);
      assertClean();
    }

    @Test
    void acceptsADeadGrantsRecordInARunThatIsDiscarded() {
      story.deliveredUpdate(0, 9);
      Actor late = sharer();
      earlier.sees(0).ends(SUCCEEDED);
      late.sees(0).ends(DISCARDED);
      assertClean();
    }

    @Test
    void rejectsADeadGrantsRecordFromBeforeTheCall() {
      story.deliveredUpdate(0, 9);
      Actor late = sharer();
      earlier.sees(0).ends(SUCCEEDED);
      late.sees(0).ends(SUCCEEDED);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void rejectsAnEarlierCallersUpdateThatWasRefused() {
      Actor looker = sharer();
      earlier.sees(0).sends(1);
      looker.sees(1).ends(SUCCEEDED);
      earlier.ends(REFUSED);
      assertBroken(Rule.UNSAVED_VIEW);
    }

    @Test
    void rejectsAnAnswerThatCameBeforeItsTurnWasSaved() {
      Actor looker = sharer();
      earlier.sees(0).sends(1);
      looker.sees(1).ends(SUCCEEDED);
      story.read(0);
      earlier.saved(1).reachesBoth(1);
      assertBroken(Rule.STALE_VIEW);
    }

    @Test
    void rejectsAResultThatNamesAnotherVersionThanTheFunctionSaw() {
      story.deliveredUpdate(0, 9);
      earlier.sees(0).operation.recordTold(9);
      earlier.ends(SUCCEEDED);
      assertBroken(Rule.WRONG_PARTS);
    }
  }
}
