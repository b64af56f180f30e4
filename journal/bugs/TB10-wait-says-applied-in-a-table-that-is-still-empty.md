# TB10. A wait said `applied` for a table that was still empty

**How it showed.** Between a move to an empty table and the resync that fills it, a lock with `wait_for` was granted.

**Who found it.** An independent check of the connectors.

**Cause.** The fence keeps the old table's tokens.

**Fix.** In a database that was moved to an empty table, a wait reads the row too, and goes on while that is missing.

**Cost.** Waits for such a database read values from then on.

**Test.** `WaitingTest.afterAMoveToAnEmptyTableTheTokenAloneIsNotEnough`, and the case TB10.
