# QF2. Kept updates left no room to copy a shard

**How it showed.** A node that came back stayed sick for want of room, while it kept 351 MiB of confirmed updates.

**Who found it.** An independent check of the system's limits.

**Cause.** A copy was refused before it took a byte, since kept files counted as used. They yielded only as the disk filled.

**Fix.** `Room` counts the files that are not pinned as usable, for every user of the disk. A node that has just started does not know which of its files are older than the last minute, so its peers tell it. See [the decision](../kept-as-a-log.md).

**What failed on the way.** The wall clock cannot tell a file's age after a start. After a long power cut all would look old, just when a database may have failed over.

**Cost.** One small call a second from each node to each other.

**Test.** `KeptStormTest`, `KeptWriterTest.afterARestartAPeersWordLetsTheFilesYieldThatAreOlderThanItsLastMinute`, and the case QF2.
