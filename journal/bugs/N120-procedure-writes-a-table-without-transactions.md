# N120. A procedure that writes a table without transactions repeats updates

**How it showed.** On MariaDB, 31 updates made 85 charges in an Aria table.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [D17](D17-statement-on-table-without-transactions.md) sees only the tables that a statement names itself.

**Fix.** Such a write cannot be undone, so it is foreseen. Deliveries and the check follow the names in the statements, or the mapped table's, through every routine, trigger and view, and run nothing
if a table without transactions is within reach. A program that the account cannot read, or that uses `EXECUTE`, reaches every such table of its schema. Of a table that the account cannot see, the server tells at a rollback, with warning 1196.
That transaction's updates are then parked with the reason, and not run again. What remained was [N240](N240-unseen-table-without-transactions.md).

It costs a search of the catalogue every 10 s, and a round trip for each failed transaction. It costs availability too: a database whose procedure only reads such a table, or cannot be read, is down until the table is InnoDB
or out of the account's sight. And a rollback after a write to a temporary `MEMORY` table parks its updates.

**Test.** `IndirectWritesTest`, the mutants `fragile-table-within-reach` and `half-done-batch-runs-again`, and the case N120.

An independent check tried sequences, temporary InnoDB tables and reads of a MyISAM table, and none made a rollback warn. It read the search, and found no refusal beyond those that are named above.
