# N440. An update that drew a lost token left a wrong value with no alarm

**How it showed.** The case uses small blocks, and gives grants back until the lost token comes again.
After two old disks, "dose 50" was acknowledged under the token of the lost "dose 5", while its database was down. It then passed for delivered, and the database kept "dose 5" with no alarm.

**Who found it.** Found by its developer, by reading what [N230](N230-repeated-token-passes-for-delivered.md) had left.

**Cause.** Once an offer has gone unanswered, or the leader has changed, *stale* with the update's own token was taken for proof that it had been applied.

**Fix.** A database that is offered an update under the very token that it has now compares the values, under the same lock, and says if they differ (`Answer.holds_other`).
The courier then raises the alarm for a taken token, in the log record that trims the update, and `resync` gives the database the current part.
The entity is not parked, since a row that someone changed just after its delivery looks the same, and its next update may overwrite that.

It costs one more read in a transaction that has such a repeat, as after a failover. The answer has a new field, which an older version ignores.
It works for stand-in stores, Fencepost's own table and mapped tables. Where no value can tell, the fault remains, as [N442](N442-lost-token-meets-a-statement.md).

**Test.** `TargetConformance.tellsARepeatFromAnotherUpdateWithTheSameToken`, `TakenTokenTest.oneThatMayHaveBeenOfferedRaisesAnAlarmIfTheDatabaseHoldsAnotherValue`, and `lab/cases/run N440`.
Mutants: `other-value-passes-for-repeat` and `repeat-not-compared`. `TargetConformance.refusesARepeatAndAnOlderToken` offers another value under the same token, and now demands that the answer says so.
So does `OnceTest.aLateCopyOfAnUpdateThatWasGivenUpHasNoEffect`. Such a copy raises no alarm, since its call has timed out or its leader is deposed.
