# N965. A resync overwrites what a department has put into its rows (open)

**How it showed.** A mapped column was filled in SQL. A resync erased all 20 values, and exited 0.

**Who found it.** An independent check of the digests.

**Cause.** A resync overwrites every row that is `different`. The manual says so, but an alarm about other rows also advises a resync, and an update would have been parked.

**Still open.** No fix has been tried. The same standing serves a newly mapped empty column, a move to an empty table, and a table that was restored without its fence, where overwriting is the purpose.
The likely fix is to leave a row alone where a value would be replaced, list it, and exit 3, since `reconcile --all --keep part` prints both sides and asks. That changes a documented promise, and every test of it.

**Test.** The case N965, which is expected to fail.
