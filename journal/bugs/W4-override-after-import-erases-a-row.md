# W4. An override after an import erased a row

**How it showed.** One node missed an import, and the other two lost their disks. After the override, the next update replaced a row that held an
allergy, with no alarm.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only the log knew that the row had been adopted. Nothing at the database checked it.

**Fix.** A part's first write changes no row that has no token. The entity is parked with an alarm, until an operator runs `database reconcile` ([rows
that were never adopted](../unadopted-rows.md)). It costs two bytes in the log, once in a part's life, and no new format.

**Test.** `FirstUpdateTest`, `FirstWriteTest`, `UnadoptedRowTest`, and the mutant `first-write-replaces-row`. It has no case.
