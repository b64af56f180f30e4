# N442. A lost token that is drawn again can skip a department's statement

**How it showed.** It takes three things: the log goes back unnoticed ([N441](N441-two-old-disks.md), N220),
an update draws the very token that its entity lost, which happens to at most one in 2.5 million, and its first offer gets no answer. The department's statement then never runs for it, and there is no alarm.

**Who found it.** Found by its developer, in the limits of [N440's fix](N440-lost-token-is-drawn-again.md).

**Cause.** The database has that token, whether it applied this update or the lost one. Comparing values tells them apart, but a statement gives no value back.
Nor does the comparison help if its answer is lost too, after a later update of the entity has replaced the value. That row is then right, but has skipped a step.

**Fix.** A database is offered nothing until [its mark](../marks.md) is found to be of this log, and the lost update left one that is not. The shard then stops with an alarm.
After the override, the updates that this log never offered to that database do not count as repeats, so the one with the lost token is parked.

**What was believed before.** It is open. Two fixes narrowed the fault: random first tokens (N230) and the comparison (N440). A third was built, failed its own tests, and was not kept.

**No rule on what is stored today can work.** Take two histories in which the log holds the update, unconfirmed, and its leader dies. In one, that leader had delivered it. In the other it had not, and the token is the lost update's.
The next leader finds the same log and the same fence in both, and a statement gives no value back. Silence is wrong in the second, and an alarm in the first would come after each failover under load.
Reading the token before the first offer changes nothing, unless the result is logged before that offer. So an exact rule must store more, in the queue or in the database.

**The third attempt** stores more in the database, since that needs no new format of the log. [Its patch](N442-digests.patch) applies to commit 6250e48, and has its tests.
A table beside the fence keeps a digest of each entity's latest update, in the same transaction. The digest covers the token too, so one that an earlier version leaves behind raises no false alarm.
With it the case says `gone`, and another leader tells the two updates apart. But three of the four tests in its `DigestsTest` fail, on both servers:

| the update is still skipped in silence if | could it be mended? |
| --- | --- |
| The account has only the rights that suffice today, and so cannot use the new table | Only by stopping each such database after the upgrade, until its owner grants more |
| An earlier version delivered the lost update | No. It left no digest |
| A later update of the entity replaces the digest, and that batch's answer is lost | Probably, by holding later updates back until the alarm is logged. That was not built |

So it would narrow the fault once more, and leave it open. Its price is a new table in every such department's database, and a second row to lock and write for each update.
The other exact way, a read and a log record before each first offer, needs a new format of the queue, and was not built.

**Test.** The case N442 and `MarksTest`. Mutants: `mark-judged-by-position` and `lost-token-passes-after-override`.
