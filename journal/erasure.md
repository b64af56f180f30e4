# Erasing an entity

## The problem

A deleted part stayed in superseded rows, snapshots, spare files, the log and its slots, kept updates, RocksDB's files, the receipts of patches, the words with which a database had refused an update, and backups.
On a quiet cluster nothing ever replaces those. [The test](../cli/src/test/java/io/fencepost/cli/EraseTest.java) finds the bytes in five kinds of file before it erases.

## The options

Only the last was built, so none of them has figures.

| option | verdict |
| --- | --- |
| A key for each entity | The keys must be replicated, backed up and erased, which is the same problem. Every update would pay |
| Filter each kind of file | It is the quickest, but needs a rewriter for six formats. Kept updates point into the log by offset and checksum. A kind that is forgotten goes unnoticed |
| Search the files for the values | Nobody knows the earlier values any more |
| A tombstone in the log, and a daily sweep | The list of tombstones grows for ever, and every start, copy and split must know how far each has come |
| **Replace every file that existed at one moment** | Chosen. Snapshots, the cleaner, compaction and expiry do the work, and a file that stays is named |

## How

1. The command deletes the parts, as any client would.
2. Each replica's state must be free of the values (`Remnants`). Queues drain and the receipts of write ids expire. The leader logs a `Blanking` for what would stay: the receipts of keys, and the words of given-up updates. That is the only new record.
3. Nothing may be left that copies a value to a new file. So the cleaner ends its copy, kept updates are written, RocksDB is compacted, and drafts of snapshots end.
4. The node gives each file a further name in `shards/erasing`. Nothing reuses a file with two names, and the count of links proves when the others have gone, however the file was renamed or shared.
5. It asks the owner of each such file to replace it, until none is left. Kept updates only expire, so no database's window shrinks.
6. All nodes must be clean at one moment, and then each followed folder must hold nothing but a backup that began later.

A node keeps all this in memory, and takes a step only when the command asks. It begins anew after a restart, a split, a copy of a shard, a rewind, or entries that were carried forward in the log, since each can bring values to a new file.
So a cluster that does one of those every ten minutes never ends an erasure. When unused, it costs one test of a field for each log entry and each flush, and a follower's note for each backup.

## What we first got wrong, on paper

- Knowing files by their inodes. The file system gives a freed number to the next file, and a reused spare keeps its number and its old bytes.
- Letting the log move on by one file. A kept file also holds the segment before its first, so a quiet node would have kept the old one for ever.
- Blanking the receipts of write ids. They know their entity by 32 bits, so another entity's repeat could have lost its parts.
- Going by the age of the last backup. A dated backup would have passed for the followed one.

## What is left

- Its cost beside the peak was not measured. Record files without any of the keys could be spared, if they were read first.
- The nodes' account may not delete in the history database, whose rows the law may protect. So the command only waits for that.
- A backup that is not followed brings the values back, as far as the databases do not overrule it. A list of erased keys outside the cluster would let `backup resume` erase them again.
