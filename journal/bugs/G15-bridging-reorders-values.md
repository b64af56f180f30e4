# G15. Bridging a gap put values out of order, and two more dead ends for an operator

**How it showed.** The guide said to write an entity's current part under its parked token. With three updates queued, the database got steps 3, 2, 3. The command worked only on stand-in stores.
By reading: an entity whose row had a token above the shard's had no remedy at all; `database remove` dropped the only copy of what a restored database had lost; and `check` passed a fence without a primary key.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** No command offered the parked update itself. The others were checks that nobody had written.

**Fix.** `database reconcile --bridge` offers that update with the database's token as `previous`, and the rest follow as usual. A decision of `reconcile` first raises the shard's tokens above the row's, if that is below 2^52.
`remove` refuses while the alarm stands, unless it is given `--discard-backlog`. `check` reports the missing key. It costs nothing. The case followed the old words of the guide, and now runs the command, with the same last check.

**Test.** `DatabaseRecoveryTest.aRowThatIsAheadIsBridgedInOrderOrOutbid`, the refusal of `remove` in that class's test of a restore, and `OwnTablesTest.aCopyOfTheFenceWithoutItsPrimaryKeyIsAProblem`.

An independent check read the change, and found no fault.
