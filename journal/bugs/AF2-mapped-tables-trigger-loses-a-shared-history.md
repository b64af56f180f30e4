# AF2. A mapped table's trigger lost versions of a shared row

**How it showed.** A trigger on the mapped table kept the history of a shared row in another table, with `now()` as its key. Of two entities' updates in one batch, only the later version stayed.

**Who found it.** An independent check of the fix of [AD1](AD1-plain-trigger-leaves-one-update-for-each-commit.md), which had reopened this part of AB7.

**Cause.** That fix passed over every trigger of a mapped table whose own rows were written once.

**Fix.** It passes over only those that cannot meet other rows, since their code has no `WHERE`, `ON CONFLICT`, `MERGE`, call or dynamic SQL.

**Cost.** In an ordered database, a trigger that has such code and also looks like a temporal table's takes one update for each commit.

**Test.** `SharedTransactionTest.soDoesAnotherTablesRowThatTheMappedTablesTriggerChanges`, and the case AF2.
