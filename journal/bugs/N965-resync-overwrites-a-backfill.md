# N965. A resync overwrites what a department has put into its rows

**How it showed.** A mapped column was filled in SQL. A resync erased all 20 values, and exited 0.

**Who found it.** An independent check of the digests.

**Cause.** A resync overwrites every row that is `different`. The manual says so, but an alarm about other rows also advises a resync, and an update would have been parked.

**The fix.** A resync leaves a `different` row that is still there, unless its digest shows that Fencepost wrote what it holds. It lists the row and exits 3. `--replace-changed` gives the old behaviour.

The same standing serves a newly mapped empty column, a move to an empty table, and a table that was restored without its fence, where overwriting is the purpose. The first two still need no option, except for rows without a digest.
The third looks just like a stranger's write, so it needs the option. Sparing only fields that the part lacks would have kept every old script working, and would still have erased a phone number that was corrected in SQL.

A stand-in store and a department's own statements keep no digest, so nothing changes for them.

**Test.** The case N965, and `RepairsTest.aResyncKeepsABackfillAndBringsBackADeletedRow`.
