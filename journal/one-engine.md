# One engine

## The problem

At `c5c8a0c9` nodes ran SOFAJRaft by default, and [our own engine](own-raft.md) behind a switch. Every fix had to be made twice, and three were not: TA2, TA3 and TA8 were fixed only under SOFAJRaft.
The engine that shipped had no backups, no five replicas and no relief from a dead node. Two earlier attempts to switch had waited for [a gate](engine-acceptance.md), on a long branch, and had taken the work on top of them along when they failed.

## The options

| option | for | against |
| --- | --- | --- |
| Keep both until ours passes its gate | No user meets our engine's collapses | The gate's line on p99 could not be judged on shared machines. In three runs in turn of `peak-short.json`, p99 was 24, 11 and 14 ms with SOFAJRaft, and 21, 9.5 and 33 with ours, following the cores that the host took |
| Delete ours | SOFAJRaft took 278 µs for an update, against 311 to 334 | Backups, five replicas and suspension would have to be built again, inside a library whose insides we already leaned on |
| **Delete SOFAJRaft first, and mend what that shows** | 17,159 lines go. Ours had lost no update in 44 plans and 4.2 million calls | Main was worse for half an hour, until TA3 had been ported |

The gate's line on p99 was waived. The collapses were not our engine's alone, and have [their own entry](collapse.md). The deleted code is in `c5c8a0c9`.

## The upgrade

The engines cannot replicate with each other, so all nodes stop once. That stop is also used for folders that our own engine wrote: the greeting's version is raised, and so nothing in format 9 needs a gate.

**When the stamp changes.** It used to be rewritten as the node read it, before the ports were checked. A mistyped config thus shut the earlier version out.

| option | result |
| --- | --- |
| Tell operators to copy their folders | A warning, and no fix. The changelog still offers it as the way back after a start that worked |
| Change the stamp last | [Lost before](conversion.md#the-conversion): an earlier version could go on beside a new log that already counts |
| **Change it between the drafts and their renaming** | Until then only new files have been written, and a failure deletes them. Any other write of the stamp keeps the earlier number |

**Someone who upgrades node by node, from habit.** The first node would convert its folder and hear nobody, and stopping the second would stop the cluster. So a node refuses to start while most of its peers answer in an earlier format.
Refusing beside *any* such peer lost: one forgotten machine would keep every other from restarting.

**Later upgrades.** A test against a pinned commit of format 9 would go stale while that format may still change. `RollingUpgradeTest` instead builds the present sources once more, with the format and the greeting raised by one, and rolls on to that build and back.

## Deleting the gates

Some 30 constants said which format each addition needed, and leaders asked before they logged one. Since no node before format 9 can be a peer, all those questions had one answer.
Deleting them, and the seams that served two engines, took away 1,688 lines and added 704.

| what an entry is stamped with | verdict |
| --- | --- |
| The newest format that this build reads | Lost. The next release would stop its old followers with its first entry, and could not roll |
| **Format 9, which every peer reads** | A later release adds a gate only for what it brings |

| how a forgotten old node is kept out of the API port | verdict |
| --- | --- |
| Spell the addressee of calls in a new way | Lost. The oldest releases ignore that header, and the new command could no longer show an old cluster's status |
| **A node's answer to "whom do you lead" names its format** | One without it counts as silent, so nothing is passed to it and no charter is taken from it. The command makes no change through such a node |

`Logs` and `UnopenedLogs` stay. Without them, three classes would each need a branch for a log that could not be opened.

**The simulator had never run the branch that nodes run.** Rounds were spaced in one way for SOFAJRaft and in another for our engine, and the simulator had the first.
With the second, three of its tests never ended. A leader whose idle entry was waiting for its gap asked for its next tick in the past, and so spun until the gap was over.
On a node that cost at most 2 ms of a loop each time, which no test could notice.

## Wrong guesses

- The program that makes fixtures paused a database before its override. Since format 8 an override imports every database, so its updates then never got an answer. The fixtures of format 8 pause it afterwards.
- `LostPlacementTest` failed after the deletion, and looked like a fault of our engine. Its override under SOFAJRaft had left out the step that has the databases compared, which the real command always took. The test now demands that step's marks in the charter, and still compares all the rest.
