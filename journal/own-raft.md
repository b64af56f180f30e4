# A Raft of our own, proved from a seed

## The problem

[SOFAJRaft](engine.md) is patched from outside at nearly every step, and the simulator ran none of the 9,000 lines around it. The restart guard could only be
tested on real processes, and in a model that is not the code. No other library could be used without a fork.

So `raft/` holds consensus, the guard and the node's one log, with no thread, clock, socket or file. [A later entry](hosting-raft.md) tells how nodes came to run it. Nothing here was timed.

## How it is laid out

| class | job |
| --- | --- |
| `RaftReplica`, `RaftHost` | The way in, which alone changes the `Role`, and the way out |
| `Store`, `RaftLog`, `Entries`, `Replay` | The durable state, the log's shape, the commands, and the state machine's place |
| `Election`, `Patience`, `Follower` | Votes, time-outs that grow, and taking entries |
| `Leader`, `Progress`, `Confirmations`, `MemberPlan` | All that lasts for one term of leading |
| `Guard`, `Inquiry`, `Survey` | What to do about a floor, the asking, and what the answers show |
| `log.SegmentedLog` | All replicas' records on a `Disk` |

The simulator's `Machine` and `Host` do all that a node must do for these, and are the example to build from.

## Decisions

They were made by argument, and then tried in the simulator. No rejected option was built, unless the table of bugs says so.

| decision | why, and what lost |
| --- | --- |
| **Two kinds of record:** an entry, and the whole of the other state | A record for each of vote, bounds, snapshot, loss and tombstone would need each to be copied forward. Each segment now begins with all states, so an idle shard holds no file back |
| **A configuration is settled by a record,** once it is committed | [A snapshot did that](membership-safety.md) because SOFAJRaft stores nothing else. A suspension now costs no snapshot. A tombstone is a settled configuration that does not list the node, with no log |
| **A floor's term becomes the replica's own, with its vote spent** | Three rules of the model are then plain Raft. The floor is dropped once it is reached, so a sound replica has no guard at all |
| **A survey is a function of each node's latest answer** | Adding up all answers, as the model does, keeps names and logs that no longer exist. The latest ones are a round that the model allows too |
| **One rule for any number of voters:** wait if a majority is in doubt and one of them is lost | With three it is the rule that there was. It assumes that fewer than a majority are on old disks at once |
| **With more than three voters, three sound answers are enough, and four in all are not** | Four would assume one old disk at most, where five voters should bear two. They would also need lists of restarts that outlive a restart of their keeper. [A later entry](voters.md) reverses this |
| **A restart is announced in a second round** | A disk cannot count its own restarts, so the first round learns the count. Random names for restarts failed on paper: a late question from an older one hides the newer. With three voters the list stays empty |
| **A leader never appends its own removal,** nor sends a removal to those it removes | With two voters, which suspension brings, the one that leaves could hold the best log, be unable to stand, and refuse the other its vote. Letting it stand is unsafe, since restarts no longer ask it |
| **Placement states a goal,** and the leader plans the steps | A move, a suspension and a return are then one mechanism. A silent voter that leaves is suspended first, and keeps its data until its successor votes |
| **An override founds a new history from a snapshot,** as a split and a restore do | Keeping the best log and appending new members failed on paper: a half-copied follower would find the old members in force. No term leaps |
| **Confirmations have their own messages,** and wait for no sync | A yes says only that no later term has been promised |
| **An idle replica sends nothing.** Nodes exchange a digest of who leads whom | A follower that asks its leader now and then would be simpler, and would cost a message for each shard |
| **Time-outs double at each failed election or stalled reign,** and halve for each minute with a leader | A reset at the first commit would make a slow majority fail again after each success. A failed pre-vote does not count, or a long partition would slow the recovery |
| **A batch is written twice and synced once** | [N350](bugs/N350-two-tails-damaged-in-a-power-cut.md) stays gone with one sync. A batch above a slot's 1 MiB takes two. A file's name says which segments count, so a missing one shows |
| **A note names the log's run, and not only a ticket** | After one old copy was put back, another can have a higher ticket |
| **A parent records how far its lost disk may have replayed** | A child counted as lost only if its parent was at this start. A parent that was rebuilt, and restarted before it replayed the split, would make a lost child look kept |

The databases' marks are asked for when a survey shows a majority in doubt, and the replica waits for them. A mark raises its term, and is a floor that no review lowers.

## The simulator

    ./fencepost simulate --subject raft --seeds 100000    # consensus, guard and log
    ./fencepost simulate --subject both                   # the core on top of them

A run of `raft` has three or five voters on up to seven machines, and up to three shards on one log each. Messages are lost, late, repeated and misdelivered. Writes tear, syncs fail and power goes.
Disks rot, come back old or come back empty, and machines pause or revert. Replicas move and are suspended, shards split, and overrides begin new histories.
Every step is checked against `Promise`. At the end every shard must serve, reach its members and fall silent. It may need an override only if a disk was lost while a majority had yet to catch up.

Seeds 1 to 100,000 of `raft`, at commit `db7ffe12`, took 388 s on two cores. None broke safety. Two failed for the late replay that is listed below, and one for a mistake of the simulator. Those three pass with the fixes.
A second run of the same seeds, at `22886850` and with one more kind of fault, broke no safety either. Two failed for the silent status below, and pass with its fix. A third, `./fencepost simulate --subject raft --seeds 100000` at `7dc99170`, was clean, and took 204 s on four cores.
Seeds 1 to 600 of `both` were clean. The suite runs 1,500 and 500, in 43 s on two cores.

### Without each rule

The 56 mutants `raft-*.patch` take out one rule each, and a scene in `raft`'s tests or `NodeLogTest` catches every one. The first 44 were also given 1,500 seeds each, at commit `d25b93cf`.
**The simulator caught 27, and missed 17.** The other 12 were not tried with it.

| missed | why, as far as we can tell |
| --- | --- |
| `vote-above-floor-term`, `follow-from-floor-term`, and the four of announced restarts | The rightful leader reaches the restarted replica first |
| `ask-learners`, `name-uncommitted-members`, `tombstone`, `idle-before-the-round`, `left-out-log-ends-no-doubt`, `guard-when-founding-again`, `child-of-a-lost-disk-is-lost` | They need several faults in one order, within one move or split. Placement's hints may also stand in for a tombstone |
| `suspended-must-be-heard` | It guards against two old disks of two, which runs never have |
| `first-founding-needs-no-guard`, `leader-never-removes-itself` | Without them a shard mostly waits for a node that is down, and runs check progress only with all up |
| `histories-never-mix` | Not looked into |

### Obligations in place of harm

Most of those guesses were wrong. The seeds did reach the dangerous states, but nobody then put the one question that would have done harm. So the simulator now judges the state itself:

| check | what it demands |
| --- | --- |
| `Pledges.takesPart` | A replica that takes part again has a term and a vote that keep every promise which its receiver could still count |
| `Pledges.isSound`, `opened` | One that calls itself sound holds the committed entries that it acknowledged. One whose disk was emptied knows it |
| `Evidence` | An election and a commit rest on promises that no known restart has voided, a floor on answers from all members, and a removal on a committed configuration |
| `Host.receive` | A message of another history, or for another node, changes nothing |

One fault was added, in which promises arrive so slowly that a restart overtakes them. Its gain by itself was not measured.

**With 1,500 seeds each, 12 of the 17 are now caught,** all by seed 243 and most by seed 17. Still missed are `idle-before-the-round`, `left-out-log-ends-no-doubt`, `suspended-must-be-heard`,
`first-founding-needs-no-guard` and `leader-never-removes-itself`. So are the later `all-but-one-kept-their-disks` and `four-of-five-read-the-marks`, and four of the log, which `NodeLogTest`'s own seeds catch.
For those rules, clean seeds are weak evidence, and the scenes are the evidence. Not all of the other mutants were tried again.

The new checks found no bug, and were twice too strict themselves. The history learns of a commit only at its replay, so a suspended voter seemed to be unheard. And an announced restart does void the acknowledgement of an entry that is committed later.
With both corrected, seeds 1 to 12,000 are clean.

### The core under the same faults

`--subject both` had faults of its own, and one shard that never moved. It now runs on the machines of `--subject raft`, with all their faults (`Tenancy`), so a new fault strikes both.
Shards move and split, each machine founds its own replica of a child, and a move may overtake a split. An override replays the best log to its end, and the new history's terms begin anew.

The core's checks forgive no lost update. So a run ends, unjudged from there on, if an override would lose a committed entry, as 13 of the first 500 did. Seeds 1 to 4,000 are clean.

## Bugs that it found

Seeds are those of the day, and give other runs now.

| found by | bug | fix |
| --- | --- | --- |
| Seeds 3015, 3542 and 12564 | A leader that had to leave handed over to a voter that stood aside and refused. It was elected again and handed over again, for up to 5,890 terms | Standing aside only delays a replica's own timer |
| Seed 15075 | A learner whose tombstone was older than its return deleted itself whenever answers took longer than a retry, and never joined | It deletes once every node that is alive has answered. No time decides |
| Seed 360 | A replica whose review waited for lost disks did not say so, and no operator would have known | Status tells of reviews too |
| Seed 1448 | A configuration that had been replaced named a learner for ever, since nothing later was settled. This came from settling by a record: a snapshot would have passed it | Answers give the latest committed entry |
| Seeds 40360 and 55324, in the first run of 100,000 | A follower that had restarted heard only a late message of its leader, and so did not replay the last entries of an idle shard | The digest carries the committed entry |
| Seeds 58599 and 81809, in the second run | Only a learner still had the data. The shard rightly did not serve, but its status named no lost disk | Status names them if no log that could be elected reaches the committed entry |
| `NodeLogTest`, seed 240 | **A loss in silence.** A segment that was cut short within its second slot had its first batch restored from the other, and passed for whole | A file that ends within its slots is damaged |
| A scene | A sole voter did not commit if its sync ended before its tick | It counts its own sync from the append on |

No seed broke a promise of safety in consensus or the guard. Seeds 83, 170, 279 and 21863 showed mistakes of the simulator. For 170 it had demanded progress after the only copy of a founding snapshot was lost, which is listed below.

## Wrong guesses

That random faults would meet the guard. At first 40% of the runs soon waited for an operator, and tested nothing more. Most seeds now lose a disk only when all replicas are whole.

That a missing rule shows as a lost update. A replica that acknowledged a deposed leader passed 1,500 seeds, since a leader that is cut off steps down at once. Losing only some kinds of
message, and restoring a disk from just before a promise, was not enough either. `Pledges` now remembers each node's promises, and objects to the broken promise and not only to its harm. That caught the rules of confirmations, but still not this one.

## Not built

- **The Spin models describe the old engine.** Settling by a record, the two rounds of an announcement, and the wait for a suspended replica rest on argument, scenes and seeds. Five voters with moves are in no model.
- To whom to hand the lead is placement's to decide. [Leaders now suspend by themselves](voters.md). Elections after a death are staggered at random, and not in an order of successors. Time-outs do not follow measured syncs.
- Marks are asked for only after a majority has restarted, and not when a voter has merely been out of touch. That a mark is of this history's reigns is for `core` to check.
- Entries that are not committed cannot be copied forward, so a shard with no leader can hold the oldest file back.
- `cacheBytes` bounds one replica, and not the node. Replies that wait for a hung disk pile up until the node closes the replica.
- A founder that has yet to fetch the first snapshot counts as sound. If the only copy is lost before then, the shard needs a restore.
- A follower that gets small messages but not large ones is sent the same entries again in each round trip.
- `--subject both` has three voters, and no override that loses an update or finds a split in a log's uncommitted end.
