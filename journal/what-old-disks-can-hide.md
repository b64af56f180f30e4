# What old disks can hide

**The problem.** Independent checks found a dozen ways in which an old record was served as the latest. Each took a lack of evidence for proof: a note that nobody had withdrawn, a paused database's mark, a disk that knew of no marks, or records after an override.

**The decision.** Doubt is the default, and only evidence from outside the disk ends it. The disk in doubt may add to a wait, and may never excuse one.

| after | the evidence | bugs |
| --- | --- | --- |
| a restart | the node's notes, wherever its folder is | OP10, CO4, RC6 |
| a reboot of most machines | the mark of a database that is not paused | DC2, UP2 |
| an absence of one replica | the marks that come within 2 s | TA2, TA3 |
| an override | each entity's own row | DC1, TC11 |

## What no rule can notice

The first two of these were later narrowed to one second: see [unmarked times](unmarked-times.md).

In each case two runs look the same to every node that runs, and to every database that answers. In one the cluster must serve, and in the other serving is wrong.

**TA1, and the rest of JL1.** All databases are paused, and node C is down. A and B are copied. In the first run they then lose power, and reboot on those very disks. In the second they save an update, stop, and reboot on the copies.
The three disks and the databases are the same, bit for bit, because nothing may be written to a paused database. The first run must serve, since only a serving shard can resume a database. The same holds if the databases were down, or for the last half second before a crash.
Marking paused databases would write into the middle of their restores. Acknowledging nothing that no database has marked would break P12. Asking an operator after every such power cut would break P37.

**The rest of DC2.** Database X is down from before the copy. Later X is back, and Y is down. Whether Y got an update in between is known only to Y. To wait for it, every database would have to be up after a power cut, which breaks P12. The shard stops once Y is back.
After the override, a part that is still queued for Y may be older than Y's row, if the copy had it, or newer, if it was saved on the old disks. The shard takes its last outage for the moment at which it went back.
After two outages with updates between them that can be wrong. Such an entity is parked with an alarm either way, and both values are kept.

**The rest of TA2.** A leader and its majority are reverted with their memory and their clocks. They are then in a state that they have been in before, in which they had to answer a read without asking a database (P12). They find out at their next mark, or when their clocks are put right.

**The rest of TA5 and TA6.** The highest token is known only to a database that is silent, and the operator has said not to wait. For any guess there is a past that went further, such as an import of a higher token, or a lost override that had made the same guess.

## Options that were not built

| option | why not |
| --- | --- |
| Every new reign waits for a mark | Every failover would wait for a database, and the election has already overwritten the lost entry by then |
| Doubt parts after an override only if a mark shows a loss | A silent database shows nothing, and a lost adoption leaves no mark in a database that was never stamped |
| Treat an override as a restore | A restore takes a queued update for delivered if its row is ahead. After old disks have served, that drops updates |
