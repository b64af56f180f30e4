# An override begins a new history

## The problem

Under SOFAJRaft an override makes terms jump, and [much code then infers](override.md) that there was one. The replica that goes on may have missed a split, which [took border notes, a second override and a move back](overridden-splits.md).
[Our own Raft](own-raft.md) gives each replica a history, and replicas of different ones exchange nothing. What was left to decide is which history a node should hold, and what a new one begins with.

## Decisions

They were made by argument. No rejected option was built, and nothing was timed.

| decision | why, and what lost |
| --- | --- |
| **Each group has its own history,** and only those with no leader get a new one | One for the cluster would copy shards that are well, and would abandon a shard that only silent nodes hold |
| **The placement group always gets one** | Its state is the charter, so it needs no copy. The override's charter then follows all that the group committed, and nothing has to be merged |
| **A group is renewed only if most of its voters answer** | The old history then has no majority, so a node that returns serves nothing. It need not be shut out |
| **A seal is durable** | A node that restarted after making its copy could acknowledge updates that the new history lacks. The price is that an override which is cut short must be run again |
| **The whole log is replayed, in a store of its own** | Its end may have been acknowledged. In the replica's own store, a void split would found a child |
| **Abandoning a replica makes the same copy** | The node's one log cannot be moved aside for one group. The copy also serves if the new history is lost in turn |
| **Copies rank by history, then by the younger shard, then as logs do** | So a lost child, a missed split and a forgotten one need no rule of their own. A parent's copy is narrowed by rewriting its image's range |
| **The charter names the copy, and not its holder** | A holder on an old disk would found the history from another state |
| **A history's id is the override's number** | It is random and rises, so it also orders copies and the databases' marks. Clients are shown the id plus the term |
| **The highest token is in the charter** | A note on each disk misses a leader whose disk was empty or silent |
| **A node conducts it** | The command, torture and the tests then run the same code |

Keeping each log under the new id would spare the copy. It cannot help when a learner or a parent has the only data, and so would have been a second mechanism.

## Wrong guess

That the charter's version need not jump either. Clients of `37e73a2e` ignore a charter whose version is not higher, and a shard ignores such a list of databases. So both versions still rise by a million, and new ids skip ahead.
Nothing reads the size of those steps.

## Costs and limits

- A voter whose log ends anywhere but where the best one does copies the whole shard, and the shard serves only once a majority has it.
- A silent node rebuilds each renewed shard, unless its log was that very one.
- Of two overrides that have missed each other, the side whose placement group serves all shards wins, as before. The other's nodes set all their shards aside.
- If most of the placement group's voters are silent, [the override is refused](bugs/TC16-silent-voters-confirm-a-change-after-an-override.md).
- A restore needs only to put copies into `shards/set-aside` and to run the same steps. That is not built.

## What an independent reading found

Someone who wrote none of this read it for ways to lose an update, and ported the earlier engine's tests. Torture found none of the six.

| gap | what followed | now | mutant |
| --- | --- | --- | --- |
| A note of another history was ignored | A copy of the disk from before an override passed for a mere reboot, though the notes showed that the log had gone back | It counts as lost | `copy-from-before-an-override-passes` |
| Only a copy could tell of a finished move, and the replica that had left has none | With the two new voters silent, the shard was renewed although they were a majority of its old history | Such a shard is left to them. That may be needless, if the move had not happened and a disk is lost | `override-misses-a-finished-move` |
| Each override dropped the origins of the one before | A node that missed both counted as a lost disk, so one reboot elsewhere called for a third override | An origin lasts as long as its history | `second-override-drops-origins` |
| Only a process that had been told of the override founded a group of which it had no replica | A lost child stayed out of service if the holder of its copy restarted | A holder always founds it, as a lost disk if need be | `restarted-holder-founds-no-child` |
| A new history's replicas are sound, and so reported no wait | The command succeeded though nobody could hear the only holder | It names that node, and fails | `unheard-holder-goes-unnamed` |
| The refusals looked at replicas of abandoned histories that had yet to close | A second override was refused at first, with advice to move a folder | The census leaves them out | none: it is a race, which `SplitHistoryTest` met once |

The check of the promises found a seventh. A start on a copy, or on an empty disk, overwrote the notes, so putting the true disk back did not end the wait.
The end of a broken streak is now kept, and a replica leaves its note alone until it stores something or is sealed (`waiting-copy-overwrites-the-note`, `displaced-disk-is-always-trusted`).
One verdict for the whole log would have been simpler, but on more than three nodes some replicas go on while others wait.

Still open, as under SOFAJRaft: if the new charter reaches one node only, and the command is run again without that node, the two overrides conflict, and it rebuilds for nothing.
Read but not tried: a copy in `set-aside` whose tables rot still ranks as the best, since only its list and image are checked then. Deleting it is the remedy.

## Children

A child begins at entry 1 of its parent's history, so the child of a forgotten split cannot pass for a later one.
The parent's leader stands in the child at once. A node keeps a request for its vote until it has founded the child, which replaces asking every 5 ms.
