# AB7. The history of a shared row lost versions

**How it showed.** Four patients took one bed in turn during a pause. The temporal table of beds kept one of four versions.

**Who found it.** An independent check of the connectors.

**Cause.** Transactions on a temporal table were divided only where one entity came twice, as if no two entities wrote one row.

**Fix.** In an ordered database any two updates may write one row. So each batch asks for such a table, and its updates then get a transaction each. MariaDB's tables that are versioned by transaction go by the same rule, which was not tried there.

**Cost.** An ordered database with such a table takes one update for each commit. On PostgreSQL, every other ordered database answers one more query for each batch, in a round trip that is made anyway.

**Test.** `SharedTransactionTest.soDoesOneWhoseRowSeveralEntitiesChange`, and the case AB7.
