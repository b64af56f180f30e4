# ZA6. A write id runs again after a take-over (open)

**How it showed.** A patch with a write id was repeated after a take-over, and ordered twice.

**Who found it.** An independent tester, who tried to break the fix of RS1.

**Cause.** By reading, the new log's time begins at 0. So the write ids of a cluster that was under ten minutes old pass for new ones.

**Fix.** None was tried. A new log's time could begin from the wall clock.

**Test.** The case ZA6, which is expected to fail.
