# N824. `verify` makes Fencepost's tables in a paused database

**How it showed.** A database that had had no update yet was paused and emptied for a restore. `database verify` then made Fencepost's tables in it, which a restore would stumble over. `database check` made none, and neither did so in a database that had been used.

**Who found it.** Found by a developer, by reading.

**Cause.** A read makes the missing tables of a database that was never used. By reading, it may also make or alter the table of deleted keys, or stamp a fence, in one that is half restored.

**Still open.** No fix was built. A resync must do all of that while the database is still paused, and it reads through the same calls. Refusing every `verify` during a pause would take away the check of a restore before its `resume`.
Run neither command until the restore has ended.

**Test.** The case N824, which is expected to fail.
