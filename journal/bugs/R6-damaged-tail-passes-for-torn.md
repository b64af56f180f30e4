# R6. A damaged last record passed for a torn write

**How it showed.** After a crash, one bit was flipped in the last acknowledged record. The start cut that record off without a word. With a second disk lost, or on one node, a read then gave
the version before it. The case is `lab/cases/R6-damaged-tail-passes-for-torn`, also with the argument `alone`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only a later batch showed that a record had been synced. So the log could not tell damage to its last batch, or a file that was cut short, from a write that was never finished.

**Fix.** After each sync of the log, and before the entries count, a replica writes where the log ends into a second file, `log-end` (`SyncedEnd`). A log that ends before that is damaged, and counts as a lost disk.
The note is never ahead of the log, and one that is torn or missing says nothing, so a crash or a power cut starts as before, and so does an old data folder. A one-node cluster refuses to start, and says how to give up the rest.

At first only a shard's only voter synced the note. With more voters it was one write of 16 bytes, which the kernel synced in its own time.
A power cut could lose that write, and a disk that was damaged in the same moment then passed for an old one. [R1's rule](R1-old-disk-and-lost-disk.md) covers that beside a lost disk.
What remained was that two disks both damage their last synced batch in one power cut, within that time. That was [N350](N350-two-tails-damaged-in-a-power-cut.md), and since its fix every replica syncs the note.

**Test.** `SyncedEndTest`, `RestartTest.aDamagedLastRecordOnBothDisksOfAWriteIsNoTornWrite`, `RebuildTest.anOnlyReplicaWhoseLastEntryIsDamagedRefusesToStartUntilThatIsGivenUp`, and the mutant `damaged-tail-passes-for-torn`.

An independent check reproduced N350. By reading, it found no kill, power cut, truncation, snapshot or return to an earlier version that puts the note ahead of a sound log.
A copy of a running node's folder that is not made at one moment can do so, and then counts as damaged.
