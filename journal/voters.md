# Silent voters, and five replicas

## The problem

Trials of 37e73a2e under load found five ways in which lost nodes needed an operator. With one node dead, a second one's restart stopped everything ([R8](bugs/R8-restart-while-another-is-down.md)), and after a zone's loss it stopped half of the patients.
So did a power cut from which one node never returned, and two of five nodes lost at once stopped 40%. A dead node was never replaced, so those windows could last all night.

[Our Raft](own-raft.md) could already suspend a voter when told to, and restart one of five on three sound answers. Nothing told it to, and no cluster had five.

## Decisions

No rejected option was built.

| decision | why, and what lost |
| --- | --- |
| **Each leader suspends by itself** | Placement could have named the node in the charter. But a lost zone may take placement's majority along, a stopping node would wait for two more round trips for each group, and the simulator would not run the rule |
| **One voter at most is suspended** | The quorum then never falls. Five that go down to three would outlast a third death, but commit on two disks, and an override could no longer count on the charter's majority. The second suspension would help no restart: with four voters, two sound ones are enough |
| **A returning voter is both suspended and a learner** | A new leader must tell it from the learner of a move, which it has to leave alone. The charter could tell, but may be old |
| **Only silence counts, and not sickness** | A sick node answers the guard. One that is short of disk also comes back when it is needed, which it could not without a vote |
| **An orderly stop needs a second of silence** | At once would turn a hiccup of 350 ms into an outage for the whole restart |
| **A child inherits the suspension,** which the split's record names | A child with all three voters would be open for another minute. Asking the parent's log while founding would race with a snapshot from the leader |
| **An absent member is not declared gone** | Gone is for good, so a machine that was six minutes late would need a new name. The planner treats an absent one as draining, until it answers |
| **A replica may be made anew in a zone that has one** | After a zone's loss, two voters stop with either node. Three in two zones stop with one of those zones, but with no single node |
| **Four of five go on, by default, after five seconds** | See below |

## Four answers of five

After a power cut nobody is sound. A commit is on three disks, and so on two of any four. If only one may be old, one of them has it.
`lab/models/check one_old_disk_among_four` shows the loss with two old ones beside a silent node, and `all_but_one_kept_their_disks` that with an old and an empty one.

It is the default because three replicas assume just the same after every power cut, and both have the databases' marks behind them. Marks used to be read when a majority was in doubt.
They are now read when a majority is in doubt *or silent*, or two old disks and a dead node would have asked no database.
The five seconds keep the stronger rule for machines that return together. The earlier fear, that lists of restarts would have to outlive their keeper, was unfounded: they are on disk, and a new round learns them from three others.

## What the models showed

| scene | states | |
| --- | --- | --- |
| Suspension and return, with one restart and with two | 81,000 and 3.2 million | The second kept only hashes |
| Two copies from the time of a suspension | 12,000 | It breaks unless the suspended one is heard |
| Suspension, replacement and tombstone, with one restart | 6.6 million | |
| Five voters, of which two restart on bad disks | 281,000 with one candidate, and 870,000 with two | It breaks without each of its five rules |
| The same with one bad disk, and rounds that go answer by answer | 12.8 million | Hashes only. It ran once, with `STEPWISE` |
| A power cut of four, which spares the leader or a follower | 4.7 and 1.9 million | Hashes only |
| Four voters, three restarts, two bad disks | 3.4 million | |

All hold. The scene with two copies failed at first, because it let a disk go back while the suspended node did not yet know of the second term. That is two old disks which took a vote along, and no rule claims to bear that.

## The simulator

Leaders now suspend after 20 ms, 300 ms or 3 s. Half of the runs let four of five go on, and have one old disk at most. The others keep two old disks of five.
Its earlier runs demanded progress only with every machine up, so they could not have shown a needless wait. `Bereavement` now keeps a minority dead and reboots the rest.
Its one failure, seed 2259 of the first version, was its own mistake: rot from the storm came to light at the power cut, and the four rightly waited. It no longer follows a storm with rot.

## On real processes

The trials were repeated once each, with the default times, no notes, PostgreSQL, and 50 to 100 calls a second. The machine was so overloaded that a node took half a minute to start, so no time counts.
No answer was wrong, no row was missing or repeated, and no command was given.

| trial | result |
| --- | --- |
| One of three is dead, and a second is stopped and rebooted | Every shard served again. After the third crashed too, every shard had a leader at times, but never all at once within two minutes. Leaders had flapped before any fault, too. A second run, with 6 shards in place of 24, served after both |
| Five replicas: a power cut that one does not survive; two lost at once; then a third reboots | Every shard served again each time |
| One of three zones is lost, and another node reboots | Every shard served again, and had three voters 326 s after the loss |
| One of four nodes is dead for good | Every shard had three voters after 311 s |
| One of two zones is cut off for 70 s | Status had warned of it. Every shard served again when it was back |

## A wrong guess

That one survivor vouches for the other because it is in every quorum. An override needs only a majority of the seats, so B and the suspended C can end the history without A.
An independent check then gave B an empty disk while C was down, and brought A back. The ended history served old records, and lost two acknowledged updates.
No model has overrides beside suspension, and the simulator does not object when an ended history serves. The nodes cannot tell this from a plain restart, so such a restart now reads the marks (`Survey.needsMarks`).
That was not enough while every database was down: an empty disk knew of none that had a mark, and so waited for none. The case N980 shows both.

## Not built

- A leader suspends a voter that only it cannot hear. Handing the lead to one that hears both would be better.
- Five replicas cannot go back to three.
- No model has five voters whose members change. That rests on the scenes of `SuspensionTest`, and on the simulator.
