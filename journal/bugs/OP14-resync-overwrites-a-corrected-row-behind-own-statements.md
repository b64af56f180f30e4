# OP14. A resync overwrites a corrected row behind own statements

**How it showed.** As [OP5](OP5-resync-overwrites-a-changed-row-that-is-behind.md), but with the department's own statements and a `read`.

**Who found it.** It was noticed while OP5 was being fixed.

**Cause.** Such a database kept no digest, so a corrected row looked like any row from the backup.

**The fix.** The fence keeps a hash of each field of the part that was written. Hashing what `read` gives would have taken a round trip for each update. As in `verify`, a top-level field that `read` does not give is not compared.

**Cost.** One more column, and one more read and write of the fence in each batch. A row that an earlier version wrote needs `--replace-changed`.

**Test.** The case OP14. Also `PartDigestTest` and `OnceTest`.
