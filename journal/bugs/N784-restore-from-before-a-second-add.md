# N784. A backup from before a second `add` cannot be resynced

**How it showed.** A database was removed, added again with `--import`, and restored from an earlier backup. It stayed down, and `take-over` was refused.

**Who found it.** An independent check of the operator's tools.

**Cause.** The backup has the stamp of the removed database, and nothing recorded that the new one goes on from that.

**The fix.** The charter keeps where each removed database's fence was, and which database was imported from there. Only that one accepts the old stamp. Accepting every removed database's would let a wrong address hand one department's tokens to another.

**Cost.** It needs format 8 at the time of the removal.

**Test.** The case N784. Also `Ownership`.
