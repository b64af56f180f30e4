# FD15. Keeping a rewritten row deleted it

**How it showed.** `reconcile --keep row` ran during a migration, took the row for absent, and deleted the part and the row.

**Who found it.** An independent check of the connectors.

**Cause.** That of [FD10](FD10-rewritten-table-passes-for-empty.md).

**Fix.** That of FD10.

**Cost.** That of FD10.

**Test.** `ReplacedTableTest`, and the case FD15.
