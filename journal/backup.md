# Backup and restore

## The problem

There was no backup. Queued updates exist nowhere but on the nodes, and the loss of every disk left only a take-over of the databases' fences, which brings back what was delivered and nothing else.
The loss of two nodes with their addresses left a whole copy that nothing could use. [The manual](../docs/backup.md) says what was built.

## What is copied

| option | verdict |
| --- | --- |
| The log's own last snapshot, and the log after it | Not built. It copies the fewest bytes under load, but the log is shared by all of a node's shards and is cut at 2 GiB, so a slow backup would either hold it back or begin again. A restore would also have to replay |
| A new snapshot of the log's own for each backup | Not built. A leader puts that off while a follower needs the log, and each one shortens the log that a restarting node can catch up from |
| A snapshot apart, as hard links, which the leader lends once a majority has confirmed it | Chosen. It holds nothing back but files |

The third must not count as the shard's snapshot. Otherwise each backup would reset the count of cleaned files that the real snapshot still holds, and the disk could fill.

A file is known again by its node, name, inode, length and time of writing, so the node reads no file that the backup has. A digest from the node would have meant reading everything every 20 seconds.
The price is that another leader's files are all new. The command checks each new file against the checksums that the node took when it wrote it, so rot on the node does not replace a sound backup.

Two ways in which `--follow` could have destroyed its own backup were found on paper. An operator founds an empty cluster at the old addresses, so a folder now takes only one founding.
An override gives up updates that the backup has, so the last manifest before it stays.

## What a restored cluster is

It is a new founding and a new history. The founding id is what peers, clients, stamps and marks already go by, so the old cluster is shut out by the take-over that existed.
The history makes the first reigns leap, as after an override. They leap from 2^44 above the backup, for overrides that the backup has missed, and again if a database holds more.

A write id carries its birth in the log's time. A restored shard's time leaps by two to four years, so every old id is too old, with no new rule. Commits needed one: a token from before the first reign that served is beyond the horizon.

## A database that is ahead

| option | verdict |
| --- | --- |
| Compare all rows before serving | Not built. It takes far longer than the restore, as the figures below show, and one database that is down would stop all |
| Log for each part that it was compared | Not built. It writes every part again |
| Doubt every part whose token is not above the backup's, until that database's import ends | Chosen. It stores one number for each database. A request for a doubted part costs one read of a token |

A queued update from the backup counts as delivered if the database has a higher token, since the fence lets nothing pass it. That holds only within one history, so across a leap of tokens it is parked.
A row that is in step is judged without the entity's lock. Otherwise every read of a locked entity would have waited for its holder.

## Figures

One run at `f3bd5fc5`, with a million records in 24 shards on one node, which came to 1.1 GiB, and three stand-in stores. It was restored on three new nodes.
All of it shared a few cores of an overloaded machine, so only processor times are given. They include each new JVM's compiling, which was about 40 s on the one restored node that was looked at.

| step | bytes | the command | the nodes together |
| --- | --- | --- | --- |
| the first backup | 1.1 GiB | 16.8 s | 9.5 s |
| the next, with no update between, in a new process that checks the old files | 91 KiB | 8.0 s | 1.1 s |
| `backup verify` | 1.1 GiB | 3.9 s | |
| `init --restore` | 3 × 1.1 GiB | 27 s | 158 s |

The cluster served three and a half minutes after `init` began, even there. The import of the first database, with 834,000 rows, took four minutes more. It then still read every value, and now reads only tokens; that gain was not measured.
Nine million records have not been tried. `workloads/peak-backup.json` is for the cost at the peak.

## What failed

- The first restored charter named no history for the placement group. Its leader then merged it with an empty one, as after an override of the earlier engine, and status showed a cluster without nodes.
- The writer would have replaced a whole manifest by one with a gap, and only then noticed. A test of the reader found that.
- An independent check found two losses. Any higher token confirmed a queued update, also one that a later history had never had. And a child that had left a node was restored from its parent's log, as of the split.
- The first run of `torture --backups` (seed 7, 90 s, on an overloaded machine) finished no backup, and was not clean for that reason. Shards had no leader for most of the run, so none was possible. The check now waits for the first backup to end after the faults.

## What is left

- The import after a restore lists every row twice, and reads its record and its token each time. The listing has the token already, and could pass it on.
- A fence that was emptied after the backup, and still bears the old stamp, is taken over as it is. Only the witnesses then raise an alarm.
- A restore keeps the backup's shards. It splits them only if there are more nodes than shards.
- The simulator has no restore. The rules have tests on simulated shards, and mutants.
