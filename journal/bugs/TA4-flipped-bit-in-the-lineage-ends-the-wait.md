# TA4. A flipped bit let old disks serve

**How it showed.** Two nodes rebooted on old disks while the database was down. With one bit of one `lineage` file flipped, they served an old record and raised no alarm.

**Who found it.** An independent check of the promises.

**Cause.** The file had no checksum, and one that could not be read was taken to say that no database had ever had a mark.

**Fix.** It has a checksum. After damage, every database is expected to have a mark. A file of an earlier version is read as it is, and written again with a checksum. A missing file is [UP2](../../README.md#known-issues).

**Cost.** Five bytes, which an earlier version ignores.

**Test.** `MarkCheckTest.noFlippedBitOfItsFileEndsTheWaitForADatabase`, and the case TA4.
