# The one log on real files, and the conversion of old folders

## The problem

[The node's one log](own-raft.md) had only run on a simulated disk, in one thread, where a start opens all replicas in one step. And every folder in use was written by SOFAJRaft,
with a log for each replica. Those must open whole after that library has gone. All decisions below were made by argument. No option that lost was built, and nothing was timed.

## The log's files

| decision | why, and what lost |
| --- | --- |
| **One note says where the log ends, and a start announces its run there before it writes** | The simulator keeps the end in each replica's note. A real node opens its replicas one by one, so a crash during a start would have made all the others look like old disks |
| **A replica's note vouches only within one streak of starts** | Otherwise the note of a replica that stayed closed would vouch again, once the log's note had been renewed after an old copy |
| **A replica that is ahead of its note is guarded, and not lost** | It may have run with notes off. Its note then bounds nothing |
| **A sole replica's damaged log is refused before the log is rewritten** | Opening a log records each loss and frees its files, which would have used up the only copy |
| **The budget is a quarter of the room, and 2 GiB at most** | A fixed budget is larger than a small disk |
| **The writer deletes no file.** Freed files stay as spares while the budget allows | With many shards, several files fall free at once. Deleting them holds up every sync, and their successors must be filled with zeros again |
| **No spare is prepared until an eighth of a file has been written** | Every start begins a new file, so each restart of an idle node took 64 MiB |

A damaged log of replicas that have peers is not kept for inspection, unless the whole folder is unreadable. The other replicas go on in the same files.

### What writing a batch twice costs

One thread wrote 100 batches of entries of 700 bytes to a new log, in one run for each size. The counts are from `/proc/thread-self/io`, for one entry on one replica.

| entries in a batch | bytes written | bytes of pages made dirty |
| --- | --- | --- |
| 1 | 1,554 | 8,970 |
| 10 | 1,467 | 1,961 |
| 40 | 1,460 | 1,651 |
| 400 | 1,458 | 1,476 |

Putting the note of the log's end into the next batch would write about half as much, and make each update wait for a second sync. It was not built, so the two have not been compared on a slow disk.

## The conversion

| decision | why, and what lost |
| --- | --- |
| **The stamp changes before the new log counts** | The plan was to change it last. A power cut just before that would let an earlier version go on in the old files of all nodes, and the next upgrade would find the stale new log. For a while it changed first of all, [which was too soon](one-engine.md#the-upgrade) |
| **The old files go before any replica opens** | The plan kept them until the replica had reached its floor. They hold nothing that the new log lacks, and a folder with both can then be refused as a mixture |
| **A snapshot's members are dated to its last entry** | SOFAJRaft does not store which entry brought them in. Replicas then settle the same members at different indexes, and each of those is true |
| **A founder with an empty log gets an entry of term 0 that names the voters** | A blank founding snapshot counts as committed, and would contradict the first entry of a peer that had heard a leader |
| **A node that an override has shut out keeps the earlier history** | It may have learned the charter, and still hold entries that the override gave up |
| **A follower halts on an entry of a later term below its snapshot** | A node that returned from an override, and was stopped before it had dropped its old entries, is no longer listed as shut out. It must be emptied |
| **An address that the charter does not know stays as the node's name** | Nearly always that node has left. Calling the replica damaged could have discarded every copy. If the charter is merely old, the replica waits |

An empty log beside a note of its synced end now counts as damage. The first engine took it for a log that had never begun.

`ConversionTest` cuts a conversion short at each step. `StoredClusterTest` converts both stored clusters, and takes away all unsynced writes of all nodes twice: during the drafts, and just after the old files have gone.

## An old log passed for a new history

The case N421 found it. A node that had missed an override was upgraded afterwards. It learned a charter that no longer shut it out before it converted, and so stamped its old logs with the new history.
Raft then took their first entries for the leader's, since both histories count from 1. The databases' marks stopped one shard. Now no converted log gets a history that has an origin.
