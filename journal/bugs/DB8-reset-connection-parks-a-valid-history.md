# DB8. A reset connection parked a valid history

**How it showed.** One connection to MariaDB was reset before its commit, unknown to the server. A patient stayed parked as `CONFLICT`.

**Who found it.** An independent check of the connectors.

**Cause.** The dead transaction kept its locks for 2 s. The next one waited 1 s for them, and was then overtaken.

**Fix.** [A lock is no verdict](../no-overtaking.md) in a batch in order. So it does not matter whose it is.

**Cost.** As for [DC3](DC3-row-lock-parks-a-valid-history.md).

**Test.** `PrecedenceTest.aValidHistoryArrivesWholeWhateverIsLockedOrFailsAtEachCall`, and the case DB8.
