# N712. A backup can keep the note that only the fence was lost

**How it showed.** A lost fence was repaired, and a backup was taken before the next update. After a restore of that backup, resync ran the department's `delete` unasked, for an entity that the restored database never had.

**Who found it.** An independent tester, who attacked the fix of N640 on real processes.

**Cause.** The note that [N640](N640-resync-skips-a-deletion.md) kept beside the stamp ended only with the next update, so a backup could bring it back.
In a mapped table, the same note let resync overwrite a row that was never adopted.

**Fix.** The note is gone, since nothing in a database can prove that it was not restored. Ending the note at the resume would miss a backup from before the resume.
A number that the shards know too would miss a backup that was taken while the fence was missing: after its restore, `create-tables` finds a stamp that has outlasted its fence, and would make a fresh note.

So the operator says it, with `resync --only-fence-lost`. That runs `delete` for the deletions that are still queued, gives the others only their tokens, and takes a row with a queued update for Fencepost's own.
Without it every such entity is listed, and resync exits 3. It also works where the note did not: if the stamp was lost too, or an update came first. A note that an earlier version left is ignored.

**A confirmation that is lost with the fence.** The note also ran `delete` a second time, unasked, for a deletion that had arrived but was still queued. Now no `delete` runs for an entity without a token unless the operator asks for it,
and the option's help names that case. No rule could do better. In one history the deletion commits, its answer is lost, and the fence is dropped. In the other the offer is lost, and the fence is dropped.
The shards and Fencepost's tables are the same in both, and a statement gives nothing back. The same holds for an entity's first update. That is why a lost fence stops all deliveries until an operator accepts an empty one, and `create-tables` now names this risk in its question.

**Test.** `ResyncTest.aBackupFromJustAfterTheRepairOfAFenceDoesNotPassForALostFence`, the mutants `lost-fence-is-presumed` and `lost-fence-repeats-deletions`, and the case N712.
`ResyncTest.aDeletionWithoutATokenIsLeftToTheOperator` now demands that nothing runs without the option. It, the test of N643 and the case N643 give the option where they relied on the note. The note's own test and mutant went with it.
