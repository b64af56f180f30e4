# N390. One late heartbeat makes a snapshot's copy begin again

**How it showed.** The promise check (seed 107, plan `records`, on a machine with a load of 100 to 140) broke P37. A node with an empty disk needed 105 s to be `up`, against a limit of 90. Within 28 s, 19 of its copies were cancelled, most of them with no election. The case shows the same lines: ten pauses of the leader, of 0.6 s each, cancelled nine copies.

**Who found it.** Found by the independent check of the promises.

**Cause.** When a follower's election timer fires, after about half a second, JRaft forgets the leader. It takes that leader's next heartbeat for a new leader's, and calls off the copy, whose files are deleted. In the record, each cancellation was logged by a thread that takes heartbeats. By reading, this is no regression: it is JRaft's own behaviour, and no wire or limit has a part in it. The leader in the record was probably late because of [N481](N481-engine-loads-before-its-settings.md), and [its peers made that worse](N480-busy-peer-taken-for-silent.md).

**Fix.** JRaft's order to call off a copy now passes only once for each term (`EngineFields.keepCopiesWithinTerm`). A term has one leader, so its files stay good. The timers, the votes and the follower's idea of who leads are untouched, and a new term ends the copy as before. It cost nothing, but it uses one more of JRaft's private fields.

Two other ways were weighed. A draft gave the follower its leader back before JRaft saw the heartbeat, which wrote to the state that elections rest on. And a copy that keeps its files for the next one would still have to create and sync each of them again at every try, and JRaft does not wait for a copy that it calls off before it begins the next.

A copy still begins again after an election or a restart of the copying node. Another leader's files differ under the same names.

**Test.** `DisturbedCopyTest.aCopyGoesOnAfterALateHeartbeat`, with the mutant `late-heartbeat-ends-copy`, and `aDeadLeaderIsReplacedWithTheVoteOfTheOneThatCopies`. The case says `gone`: one copy was enough.
