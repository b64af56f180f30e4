# QK12. A batch applied a value that a trigger had changed

**How it showed.** On MariaDB, doses of 150 were called applied, and their orders were for 100.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** A lean transaction read its rows back only after the events, and an event had undone the trigger's change by then.

**Fix.** A row is read back before its events run, unless the server counts the table's writes or the table has no trigger that could change it. That costs one read for each update with events. The ways of writing that ran a batch's events after all its parts [are gone](../no-interleaving.md).

**Test.** `LeanTest`, and the case QK12.
