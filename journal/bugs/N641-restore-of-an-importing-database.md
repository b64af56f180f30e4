# N641. Rows passed for absent while an importing database was restored

**How it showed.** A database that was still importing was paused, as the guide says, and restored from a dump. Meanwhile 13 of 21 reads said that a patient did not exist, and 11 patches began from nothing.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** A pause stopped deliveries, but not the adoption of rows. A half-restored table has none, which was taken for the truth. An import could also end on it, as the same tester showed later.

**Fix.** No row is read while the database is paused, and the answer to a read that a pause has overtaken is dropped. `import` fails if it meets a pause, which it asks about once more after its last listing.
A command that was frozen between those two steps, until the database was resumed, would not notice.

It costs availability. While an importing database is paused, its entities that are not adopted yet get `BUSY` or an unknown part, as in an outage, and `import` must be run again afterwards.

**Test.** `ImportTest.aPausedDatabaseIsNotAskedForRowsAndEndsNoImport`, the mutant `paused-database-is-imported`, and the cases N641 and N550. The second is the import that ended on a half-restored table.
