# The databases' marks

## The problem

After a reboot, two old disks look just like a power cut. The cases N441 and N220 showed a read of an older record and a token that went back, with no alarm, and N442 a department's statement that was skipped.
A trial in a model hospital restored a cold copy of all three nodes, which then served old data. [Notes and echoes](evidence-outside-the-disks.md) do not help, since a reboot erases them.

The entries of those bugs had ruled the databases out: one may be down, and its highest token says nothing of one shard. An independent review saw that one row for each shard is exact, and that any one database is enough. It had only argued that.

## What was built

Each reign logs a random name. A *mark* is a shard's id and range, its history, a reign's name and length, and the term and index of that entry. The shard's state lists its last 1,024 reigns, and a child inherits the list.

| rule | what it says |
| --- | --- |
| `marks_hold_elections`, `reviews_heed_marks` | While most voters are in doubt, a replica takes no floor that is behind a mark, and lowers none to there |
| `wait_for_a_database` | It waits for the first answer, unless no listed database has ever had a mark. The others get a second from the first answer that has a mark |
| `mark_before_each_batch` | A database is offered an update only once it has a mark that covers it |
| `marks_name_their_reign` | A leader replaces only a mark whose reign it lists, as far as the mark says. It logs any other as a loss, which a deposed leader cannot. The shard then serves and delivers nothing |

An override begins a new *history*, whose number is the override's term. A shard begins it with a reign whose tokens leap, and it forgives every mark with a lower number.

[The model](../lab/models/marks.pml) holds with these five rules, and breaks without each. With three entries, two restarts and a copy of any node, it held in 42 million states.
The simulator checks in every run that each offered update is covered, and that no loss is logged through its splits, moves, deposed leaders and restored databases.

## Where the argument was wrong

| it said | what is wrong with that | instead |
| --- | --- | --- |
| Mark every 100 to 250 ms, and before the first token of a block | A database can then hold an update that its mark does not cover. The model breaks, and Z4 kills the nodes in just that window | Mark before each batch that the last mark does not cover. That includes the rule on blocks. A backlog's batches are covered already, and do not wait |
| A new history forgives its ancestors | When one copy is restored twice, the second override is the first one's sibling, and no override could end the wait | Histories are ordered by number, and the command first reads the highest from the databases. A4 restores its copy twice |
| Raise the floor to the mark | It needs a second kind of floor, which reviews must not lower | The guard only keeps asking, as it does for lost disks. It heals in the same way |
| A foreign mark stops the deliveries to that database | A test of a leader that went back within its reign failed. The next reign accounted for that mark, replaced it, and delivered | A shard that has logged a loss marks and delivers nothing |
| That closes N442 exactly | Only until the override. The queued update with the lost token then passed for a repeat | The lineage keeps, for each database, the first token that this log cannot have offered it |
| Forgive by the charter's list of overrides | The charter has the override before the replicas do. They would go on without their terms leaping | A replica goes by the history that its log has begun, which it keeps in a small file |

The last two were found by reading, and not by a run.

An independent check then found a false loss, which is the case Z10. Two databases that share a fence by mistake read each other's marks. One took the other's newer mark of the same reign for that of a leader which had gone back, and the shard served nothing.
A mark now names its database. Hiding the marks of a fence that is another's was not built: it would miss a take-over within the cluster, after which the fence is one's own.

## Options that were not built

| option | why not |
| --- | --- |
| The mark inside each batch's transaction | Batches run side by side, and would queue for that one row. Merged batches carry other shards' updates too |
| The mark beside the batch, without waiting for it | The window stays, though it is smaller |
| A table of its own | It needs new rights, on which an earlier attempt at N442 failed. A mark takes ten slots of the stamp's table, of which two change within a reign |
| Marks without a sync | The batch's own sync would cover them, unless the database crashes in between. Try it if the second sync shows in a measurement |
| Asking after a voter's long silence | It would catch two machines that are reverted together with their memory. As it is, such a shard stops at its next mark, and answers reads until then |
| A last mark at an orderly stop | It would cover only updates of the last half second that no database has got |

## The price

A batch of fresh updates waits for one more transaction, of five statements, so a busy database has up to twice as many commits. No acknowledgement waits. [The lag was measured](cost-of-the-repairs.md) only together with the digests.
A database that gets no updates is marked at most four times a second while the shard changes, and an idle shard marked once or twice for each reign, until [it had to every second](unmarked-times.md).
A node has one such transaction under way for each database, which carries all its shards' marks. So a node that freezes inside one holds up its successor's deliveries to that database, until the server ends the transaction after two seconds.
