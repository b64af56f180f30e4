# AA1. A patch was refused for the backlog of a part that it only tested

**How it showed.** A database was down, and its backlog was full. A patch that only tested that database's part, and wrote to another, got `BACKLOG_FULL`.

**Who found it.** An independent check of the core against every promise.

**Cause.** The budget was asked for every database that the patch mentions.

**Fix.** A database does not count if the patch has only tests for it. Those are parsed only once its backlog is full.

**What remains.** The shard's own thread parses them, so tests of over 1 KiB still count as a write.

**Test.** `BoundsTest.aFullBacklogRefusesNoPatchThatOnlyTestsItsPart`, and the case AA1.
