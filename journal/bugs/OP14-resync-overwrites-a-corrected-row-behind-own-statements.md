# OP14. A resync overwrites a corrected row behind own statements

**How it showed.** As [OP5](OP5-resync-overwrites-a-changed-row-that-is-behind.md), but with the department's own statements and a `read`.

**Who found it.** It was noticed while OP5 was being fixed.

**Cause.** Such a database keeps no digest, so a corrected row looks like any row from the backup.

**The fix.** It is open. [The design](../conditional-repairs.md) says why asking for `--replace-changed` is no remedy. The fence would have to keep a hash of what `read` gave after each write.

**Test.** The case OP14, which is expected to fail.
