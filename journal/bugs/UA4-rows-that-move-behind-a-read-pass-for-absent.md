# UA4. A row that moved behind its view or parent passed for absent

**How it showed.** A read gave 404 after it had waited for a partition to be detached and copied, or for a view to be given another table.

**Who found it.** An independent tester, who attacked the first fix.

**Cause.** The fix of [FD10](FD10-rewritten-table-passes-for-empty.md) looked only at the tables that were read, and those were unchanged.

**Fix.** A read also begins again if its snapshot has an outdated query of a view, or an outdated link to a partition.

**Cost.** None beyond that of FD10.

**Test.** `UnseenRowsTest`, and the case UA4.
