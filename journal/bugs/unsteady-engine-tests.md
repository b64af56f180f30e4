# Tests of the engine proposed a word to a leader that was passing the lead on

**Who found it.** CI, in the set-up of `StartsTest`, and earlier in `LongLogTest`. Each waited a minute for a word that was never committed.

**Cause.** The test was wrong. It stops three engines one after another, so the last two may elect a leader and log an entry that the first lacks.
After the restart, one with the longer log wins, and passes the lead to the replica that should have it (`Leadership.passOnFirstReign`, [the restart](../restart.md)).
That first reign lasts some milliseconds, and refuses proposals once its successor keeps up. `LocalEngines.commit` asked once who leads, and proposed once.

**Measured.** The set-up ran 359 times, eight at once on four cores and under freezes, with a pause of up to 120 ms after each stop. About 250 restarts had such a first reign, and 14 lost the word.
In all 14 that leader had named its successor before it served, its listener was told that the reign had ended, and all three replicas then agreed. No engine was stuck, and no leader was deposed without a reason.

**Fix.** `LocalEngines.commit` proposes once in each reign, until a leader has the word. A leader serves only once it has replayed all that earlier reigns can still commit, so no word comes twice, and a leader that stays and drops a proposal still fails the test.
`LocalEngines.leader` waits for a leader that has named no successor, and against which no voter stands. So the tests that ask once who leads get the one that stays.

**What failed on the way.** `LongLogTest` first got a copy of its own that proposed again, which left every other class as it was.

**Test.** `LeadershipTest.aProposalThatMeetsAHandOverIsCommittedOrEndsTheReign`.
