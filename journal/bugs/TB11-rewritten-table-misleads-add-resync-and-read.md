# TB11. A rewritten table misled `add`, `resync` and `read`

**How it showed.** Behind an `ALTER TABLE`, `add` took a filled table for empty, a resync overwrote a changed row, and a department's `read` gave nothing.

**Who found it.** An independent check of the connectors.

**Cause.** That of [FD10](FD10-rewritten-table-passes-for-empty.md).

**Fix.** That of FD10, which sits where every call to a database ends.

**Cost.** That of FD10. While rewrites follow one another without a gap, a read begins again each time, and so waits for the last of them or fails.

**Test.** `ReplacedTableTest`. The case TB11 says `unclear`, since those repeats use up its 30 rewrites.
