# TB11. A rewritten table misled `add`, `resync` and `read`

**How it showed.** Behind an `ALTER TABLE`, `add` took a filled table for empty, a resync overwrote a changed row, and a department's `read` gave nothing.

**Who found it.** An independent check of the connectors.

**Cause.** That of [FD10](FD10-rewritten-table-passes-for-empty.md).

**Fix.** That of FD10, which sits where every call to a database ends.

**Cost.** That of FD10.

**Test.** `ReplacedTableTest`, and the case TB11.
