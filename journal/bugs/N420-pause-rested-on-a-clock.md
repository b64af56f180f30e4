# N420. `database pause` rested on a deposed leader's clock

**How it showed.** The guarantees named it as their one exception. In its case, a leader is frozen in the middle of a batch, and its monotonic clock stands still, as on a suspended machine.
`pause` exits with 0, a restore takes the mark away, and the leader wakes and writes into the paused database.

**Who found it.** Found by its developer, by reading.

**Cause.** Without [the mark](N182-deposed-leader-writes-after-pause.md), only the leader's own clock told it that it had been away ([N231](N231-restore-takes-the-pauses-mark-away.md), [N310](N310-frozen-batch-goes-on-after-a-restore.md)).
Neither side can do better. The frozen node is just as it was before the pause, and after the restore so is the database. So the fault was that `pause` reported success without a word from that node.

**Fix.** `pause` exits with 0 only if every member confirms that it is at rest: none of its replicas leads without having replayed the pause, and no reign has left a call to that database open.
An earlier pause does not count while its end may be on its way to that replica.
A node waits up to 12 s for that. A batch that was waiting for a round is dropped if a pause or the end of its reign has overtaken it. Otherwise the command exits with 3, and names the nodes.
Nothing tells a stopped node from a frozen one, so the operator says so with `--stopped NODE`. A node that was declared gone needs no such word.
The mark and the clock remain, as a second line against a wrong word.

It costs this: while a node is down, or runs an older version, a script that calls `pause` gets 3 in place of 0. The database is paused in either case. The answer to `mark_pause` has one more finding. No format changes.

**Test.** `AtRestTest`, `PauseTest.aLeaderThatMayYetReplayTheEndOfAPauseIsNotAtRest`, the end of `OperatorCommandsTest.theGuardIsOverriddenOnlyWithYesAndTokensThenLeap`, and `lab/cases/run N420`. Mutants: `unpaused-leader-at-rest`, `resuming-leader-at-rest`, `pause-ignores-silent-node`.
The cases N231 and N310 now pass `--stopped` for their frozen node, so that they still try the second line. Their checks are unchanged.
