# Kept updates as a log

## The problem

[Kept updates](kept-updates.md) were promised as a log and built as a cache. Nine cases lost them or misreported them: QC1, QC2, QC4, QC7, QF1, QF2, QF5, QK9 and QK10 in [the bugs](bugs/README.md). The clock ran unless somebody objected, a busy writer dropped blocks, the budget evicted what a rewind was reading, and the window was a guess.

## The rule

An update stays kept until its database has demonstrably taken writes for the whole window. The last minute, and all that an alarm or a rewind needs, is *pinned*. All else yields to anything that needs the disk. Status shows only what the blocks' numbers prove.

| a database's standing | its clock | what is pinned |
| --- | --- | --- |
| It takes the shards' marks | runs | the last minute |
| It is down or paused, or nothing is known | stands | the last minute of that clock |
| It has gone back, or its fence is missing | stands | all, until one and a half reserves are left |
| It is being rewound | stands | all, until half a reserve is left |

The evidence was in the log already, since a leader logs when a database stops taking its marks. Replay is unchanged, and nothing new is logged.
The nodes also tell each other what their replicas show. A drained node or one that waits for a copy has no other evidence, and only a leader knows of a database that takes marks and refuses updates.

## Options

No option was measured at the peak.

| option | why not |
| --- | --- |
| A clock in the shard's state | Replicas that replay from different snapshots would disagree, and a node without that shard would still have none |
| The files' ages by the wall clock, after a start | After a long power cut all would yield at once |
| Pin all of a database that is merely down | It holds whole files of the log, with every database's updates. One outage could then keep a lost replica from being copied |
| Let the last minute exceed `retain_budget_bytes` | An operator who sets a limit means it. Status warns when it leaves less than a minute |
| Rebuild the windows from the files at a start | It would read every head of ten minutes. Understating is safe |
| Warn of every window below a minute | Every start would warn. It warns when a node has had to drop some of that minute, or has failed to write it |
| Link the kept files and the log's files into a backup | They belong to a node and not to a shard, and the log is still writing the newest |

## What it costs

- Replay can now wait for the writer, as it does for the records. That takes 256 MiB of unwritten updates, or half of their share of the heap.
- An alarm that nobody answers keeps all of its database's updates. The disk then fills to one and a half reserves, and leaves little room for backlogs and copies.
- Each backup reads and copies the last minute anew, for ten seconds a shard at most. By arithmetic the peak's minute is 2.3 GB, and may not fit in that time.

## What is left

A backup that has only a part of the minute says so only in the node's log. Reading that minute in pages, and only what is new, would remove the limit.
A node that stops between copying a snapshot and fetching its minute does not fetch it later. Its window shows that.
