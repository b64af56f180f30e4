# DC6. A quick fail-over lost an update with no alarm

**How it showed.** A proxy switched to a standby within 150 ms. An acknowledged row was gone, with no alarm, a lag of 0, and a wait that said `applied`.

**Who found it.** An independent review of the manual's caveats.

**Cause.** There was one witness for each 250 ms, so the first write on the new primary replaced the last one on the old.

**Fix.** Every batch leaves witnesses, and none goes before it has been read back. A batch that a fail-over cuts in two ends there. Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`.

**Cost.** Each batch logs up to three witnesses, and each is read back once. A shard keeps 12, where it kept 4.

**Test.** `WitnessTest.aFailOverBetweenTwoBatchesIsNoticedThoughNoCallFails`, and the case DC6.
