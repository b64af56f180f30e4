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

**Test.** `LeadershipTest.aProposalThatMeetsAHandOverIsCommittedOrEndsTheReign` fails if a word is proposed only once.

## The search for more

The classes of `node` and `targets`, but for the fuzz tests and a few long ones, then ran twice each, with about half a core where CI gives two. One pass froze all processes for 0.4 to 1.5 s about every ten seconds.
The other suspended a random fifth of the JVM's threads for 2 to 90 ms all the time, and for about a second now and then. The tests of the clients, the peers and the harness's faults ran under the freezes.

One test failed. `ChildRowsTest` reads 270,000 rows, and MariaDB hangs up on a client that takes two seconds over an answer. Two planted stalls of 2.6 s gave the same words.
One such stall on PostgreSQL made the call outlast its five seconds, after which it rightly answers in part. That test now repeats such a call. `OnEachServer.offer` offers the rest of any batch that has had its five seconds.

`offer` still fails if a call settles nothing in ten seconds. To repeat such a call everywhere would hide one that hangs once, and no call that should succeed took over seven seconds, outside the race of `DeliveryTest`.
`OutageTest` still gives a successor ten seconds to get past a frozen node's locks, which is what it is about.

Awaitility's default is now a minute, in the root `pom.xml`. `SlowSplitTest` and `KeptRequestsTest` called `Stalls.outlast` only after their engines had read the setting.

Four seeds of the simulator each gave the same trace in three JVMs. The Java client draws its pauses unseeded, and its scripted tests passed 300 times over.
