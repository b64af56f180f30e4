# LB5. Each backup left one more file open

**How it showed.** While a database was away and keys rose, the node held 18, 40 and 62 tables after 20, 40 and 60 backups.

**Who found it.** An independent check of the engine in the field.

**Cause.** Each backup flushes a table. RocksDB moves tables that do not overlap to the next level without merging them.

**Fix.** The reclaimer merges eight or more neighbours that are each under 8 MiB, in every family. A forced compaction of the family would have rewritten a large backlog each time.

**Cost.** Each merge rewrites at most 64 MiB, which the next backup copies again.

**Test.** `ReclaimerTest.theTablesThatBackupsFlushAreMergedThoughNoneOverlaps`, and the case LB5.
