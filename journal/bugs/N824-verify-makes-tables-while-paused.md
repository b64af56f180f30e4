# N824. `verify` made Fencepost's tables in a paused database

**How it showed.** A database that had had no update yet was paused and emptied for a restore. `database verify` then made Fencepost's tables in it, which a restore would stumble over. `database check` made none, and neither did so in a database that had been used.

**Who found it.** Found by a developer, by reading.

**Cause.** A read made the missing tables of a database that was never used. It could also make or alter the table of deleted keys, or stamp a fence, in one that is half restored.

**Fix.** `verify` says in its requests that it is an onlooker, and the look at one entity's versions is one too. Where such a read would make, alter or stamp a table, it first asks the shards whether the database is paused.
If so, a fence that could be stamped is read without a stamp, the deleted keys stay as they are, and a missing table fails the read. A database that has all its tables is read as before, paused or not.
`resync`, `reconcile`, `remove`, an import and an override read as they always did, and so must still wait for the restore's end.

A `verify` that found a table missing just before the pause could still make it (JO17). So a node confirms a pause only once the reads that it had under way have ended. Later ones do not hold it up, since they know of the pause.

**Test.** The four tests of an onlooker in `StampTableTest`, the mutants `verify-makes-tables-in-a-pause`, `verify-stamps-in-a-pause` and `verify-alters-in-a-pause`, and the cases N824 and N983.
