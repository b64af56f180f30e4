# DB2. A table's lock parked a valid history

**How it showed.** After a table had been locked for 14 s, eight patients stayed parked as `CONFLICT`.

**Who found it.** An independent check of the connectors.

**Cause.** A lock that ended at the wrong moment passed for one row's, and that row's update was overtaken.

**Fix.** [A lock is no verdict](../no-overtaking.md) in a batch in order. Whether it is a table's now only decides what status says.

**Cost.** As for [DC3](DC3-row-lock-parks-a-valid-history.md).

**Test.** `PrecedenceTest.aValidHistoryArrivesWholeWhateverIsLockedOrFailsAtEachCall`, and the case DB2.
