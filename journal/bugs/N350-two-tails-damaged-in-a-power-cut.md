# N350. Two tails that are damaged in one power cut lose an update

**How it showed.** An independent check of [R6's fix](R6-damaged-tail-passes-for-torn.md) damaged the last write on two disks in one power cut. A read then gave the older version, with no alarm.

**Who found it.** An independent check.

**Cause.** With several voters, the file `log-end` was not synced with each batch. After a power cut it could be too old to show that the damaged record had been confirmed.

**Fix.** Every replica syncs that note after the log, and before the batch counts. So each disk that acknowledged an update can show that it did, and one whose last batch is damaged or cut off counts as lost.
With two of those the shard waits for an operator. The note is still never ahead of the log, so a plain power cut starts by itself. A note that is itself damaged says nothing, so the loss now takes two separate faults on each of two disks.

It costs speed: **two syncs for each batch, one after the other,** where there was one. No format changes. A node of an earlier version keeps the fault until it is upgraded. The watchdog times each sync by itself, so a disk is no sooner taken for stuck.

Two ways with one sync were turned down by argument. Syncing both files side by side lets a plain power cut leave the note ahead of the log, which is a false alarm.
And waiting whenever two logs have a torn tail would need an operator after a plain power cut under load, and would still miss a file that was cut short.

**Test.** `SyncedEndTest.withThreeVotersTooABatchCountsOnlyOnceTheLogAndThenTheNoteAreSynced`, and `lab/cases/run N350`. Mutant: `log-end-not-synced`.
The mutant `acknowledged-before-sync` now leaves out both syncs, since with the note alone synced the nodes would find their logs damaged, and give no answer at all.
