# D17. A plain INSERT into a table without transactions repeated updates

**How it showed.** On an Aria table, one rejected update made its batch halve and run again, and 31 good updates made 85 charges.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Nothing looked at the engine of a table that a department's statement writes.

**Fix.** The check finds a problem in each table without transactions that a statement names after `INSERT`, `REPLACE`, `UPDATE` or `DELETE`, and warns of the schema's others, which a procedure, trigger, join or view might write.
Each delivery looks too, so such a database shows as down, and keeps its updates, until the table is InnoDB. That costs one query of the catalogue for each named table in each transaction.

**Test.** `WholeEffectTest.aStatementThatWritesATableWithoutTransactionsIsRefusedAndNotRun`, the mutant `statement-runs-without-transactions`, and the case D17.

An independent check showed that a procedure which writes a table without transactions still repeats updates. That is [N120](N120-procedure-writes-a-table-without-transactions.md).
