# Slow nodes must stay a minority

## The problem

`peak.json` on separate machines, whose hosts took processor time in bursts, [failed 28,000 calls](where-the-time-goes.md). Two or all three nodes called themselves [unfit](fitness.md) for most of the run.
Their logs have about 350 changes of leader, and the failures lay where one node led nearly everything.

The logs show the loop. A node is found slow and hands its shards over. Its heir now has half as much again to do, and is soon four times worse than the idle node, so it hands everything to the third.
Both are then on probation, for 10, 30, 90 and 270 s. Whichever is let off first is the only fit node, so it gets every shard, and relapses: 3, 2, 6, 5, 3 and 2 s later, in six cases of the nine.

Each verdict was right by its own figures. But a node that leads nothing always looks well, and nobody asked whether the rest could carry the load.

## What was chosen

The slow never become a majority. A node whose verdict would make them one *pleads* instead. That ends the probation of the others, who take their shards back.
If it is still slow 8 s later, the load was not the cause, and it hands over as usual. So three nodes never leave the lead to one because of slowness.

The price is that a node with a real fault is relieved after about 12 s instead of 3, if another is on probation just then.

| other option | why not |
| --- | --- |
| Hand over only to a node that refuses nothing | The heir has room until the shards arrive, so the test passes just when it should not |
| Refuse the second verdict, and leave the first alone | A probation may last 15 minutes, and a node with a failing disk would lead for as long |
| Let the second verdict replace the first at once | Two thirds of the shards would move every few seconds, and all three nodes would never lead together |

These were weighed by reasoning, and not built. The rule is tested on simulated nodes (`FitnessTest`). The next `peak.json` on separate machines, at `e774209a`, had 8 changes of leader.
It also had six shards instead of 24, other changes and other hosts, so that does not show what this rule gains by itself.

## Peers that are full

On [twelve full machines](twelve-machines.md), four nodes called their links slow, and handed their shards to peers that had no room either. Now no look counts against a node while most of its peers have had work left over for a whole look.
That holds only before a verdict. Afterwards the peers may be full because of its shards, and a node with a bad link would come back and relapse.

The price is that a real fault is not relieved during an overload of most nodes. The rule is tested on simulated nodes. Whether the twelve machines' loops were full by this measure is not known, since they were not run again.
