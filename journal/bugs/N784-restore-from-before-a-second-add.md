# N784. A backup from before a second `add` cannot be resynced (open)

**How it showed.** A database was removed, and added again with `--import`, to map one more column. It was then restored from an earlier backup. It stayed down, `resync` exited 1, and `take-over` was refused. Its updates were kept.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** The backup has the stamp of the removed database. Nothing records which stamp the new one took over, so that fence looks like any other removed department's.

**Still open.** No fix was built. Accepting the stamp of every removed database would let a wrong address hand one department's tokens to another, which stamps exist to prevent. A sound fix keeps the inherited stamp in the list of databases, and so needs a new format.
[The guide](../../docs/recovery.md#a-fence-is-anothers) says to make a new backup, and has a way back that empties the mapped table.

**Test.** The case N784, which is expected to fail.
