# G5. Status called a node `up` that got no entries at all

**How it showed.** With one node's replication port cut, status showed three nodes `up` and no warning. The first step of a rolling restart then stopped all writes.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A node was judged by its own report, and a replica that hears nothing does not know what it lacks.

**Fix.** Each leader, also the placement group's, reports the voters that have acknowledged nothing for three seconds. Such a node is `catching_up`, and a warning says what to check.
That covers a replica that is missing too. `ReplicaReport` gains a field. A leader of an earlier version reports nobody.

**Test.** `StatusSummaryTest.aNodeIsUpOnlyIfItsLeadersHaveItsAcknowledgements`, `RestartTest.aLeaderReportsTheVoterThatItCannotReach`. Case: `lab/cases/run G5`.

An independent check saw both tests fail without the fix, and found no test that expects `up` without waiting for it.
