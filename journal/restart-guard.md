# The restart guard: distrust the disk at every start

## The problem

Raft assumes that a node never forgets. Real nodes come back on an empty disk, or on last night's
snapshot of their virtual machine. We tried that on three real processes: with C down, A and B
commit x. Both die. B returns with a bad disk, and elects a leader with C.

| B's disk | SOFAJRaft 1.4.1 | Ratis 3.3.0 |
| --- | --- | --- |
| old | **x lost everywhere** | **x lost everywhere** |
| empty | **x lost everywhere** | stalls, and x survives; lost if log metadata is turned off |
| one bit flipped in the log | **x lost everywhere** | not run: B would refuse to start |

Nothing crashed. A came back, dropped x, and carried on. The flipped bit is the worst case, since it
needs no operator's mistake: the log is silently cut at the first bad record, even with entry
checksums on.

## The rule

A node cannot tell an old disk from a good one. So at **every** start, for each shard:

1. It asks **all** the other voters for their term and the end of their log. A node answers even
   while it waits itself, and only once all that it holds in memory is synced.
2. Until all have answered, it does not vote, stand or acknowledge anything.
3. From then on it follows no leader below the highest term heard. It votes or stands only in a
   higher term, and only for a log at least as good as the best heard.
4. While it has no leader and its own log is below that best, it asks all the others again every 3 s. If
   their best log is now lower, that one counts. The term never falls. ("Wrong guesses" says why.)
5. If it found its disk empty or damaged, it says so in its answers until it has reached its floor. And it
   takes no floor while a majority, itself included, say so. ("Two lost disks" says why.)

Why this works: whatever B promised and forgot, it promised to a candidate or a leader. That node
stored the term and held the entry first, and B asks it. Only rule 5 stores anything, and no clock is used.
In the experiment, the rule took about 70 lines and attaching it to SOFAJRaft about 100, without a
fork.

## Options

| option | result |
| --- | --- |
| Guard only the votes | **Failed in a test.** A leads term 1 and is cut off. B and C commit x in term 2. B is rolled back to term 1, and acknowledges A's y. Both x and y were confirmed, and no vote was involved |
| Ask only a majority of the others | The same with three voters, and wrong with five, by reasoning: B can miss the candidate that it voted for, and vote twice in one term |
| Answer from the disk alone | Wrong, by reasoning: a leader sends entries before its own sync, so the answer can miss one that B acknowledged |
| Guard only an empty disk, or rejoin under a new id | Needs the node to know that its disk is bad, and an old disk looks valid |
| **The rule above** | **Chosen** |

## Results with the guard, on SOFAJRaft

| scenario | result |
| --- | --- |
| old disk, empty disk, or flipped bit | waits for A; then x is on all three |
| B hears from A, and then A dies | waits; recovers with x |
| two old or two empty disks, A intact | recovers with x |
| the deposed leader above | y is refused, and x is on all three |
| all killed with unequal logs, and all return | writable 1.7 s after the last is up |
| all killed, and only two return, with good disks | **waits**, where the unguarded library would serve |
| 24 rounds of bad disks under steady writes, three seeds | 1,742 writes confirmed, none lost, replicas equal |

Without the guard, the same soak diverged in its fourth round, so it can detect the fault.

## The price

A node that restarts while another is down waits for it. From where B and C stand, "A is down and
B's disk is good" looks exactly like the loss above, so any safe design must wait there, unless it
has evidence from outside B's disk. One node down, or one node restarting, costs nothing.

We chose to wait. Status says for whom, and an operator can accept the risk with an explicit
command. Two other ways out were considered and not built: a one-use ticket left with a live peer
at a clean shutdown, and a counter kept outside the disk.

Three wiped disks look just like a new cluster, so founding one is an explicit step with a cluster
id.

## Wrong guesses

That guarding votes is enough. A rolled-back node does its damage by acknowledging, too.

That the floor, once heard, can stay. It may be an entry that was never committed, on a disk that is
lost next, and then nobody can be elected ([bugs](bugs.md)). So a replica that is below its floor and
has no leader asks all the others again. If the entry was committed after all, then both disks that
held it are gone, and the shard goes on without it and logs a warning: the survivors cannot tell the
two cases apart.

An independent review found that safe: the second round needs every voter's answer, as the first did, so
it bounds what was forgotten just as well, and a committed entry stays in the floor while any disk has it.
It does turn one case, two disks lost in turn, from a shard that waits into one that goes on. And unlike
an override it makes no tokens leap, since the replica that lowers its floor is not the one that will lead.
Rule 5 has since narrowed that case to one where the first disk was old, and so could not tell.

That two empty disks "recover with x". They did because the third happened to have it.

## Two lost disks

With rules 1 to 4 alone, two emptied replicas took the third one's log for their floor, and the shard went on by
itself. If the third had been down for an hour, that hour was gone, and its tokens were given out again.

The options were weighed by argument, and then in [the model](../lab/models/README.md).

| option | result |
| --- | --- |
| Go on, and make tokens leap | Loses acknowledged updates with nobody asked, when the disk may only be unmounted |
| Wait if a majority of the logs are empty | **Fails in the model.** Half a copy is not empty, and passes for a whole one |
| Every replica waits that hears of two lost disks | Needless. The one that kept its disk can still rebuild one that got its floor in time |
| **A `REBUILDING` file from the empty start until the floor is reached. Only those that have it wait** | **Chosen** |

A waiting replica asks again and again, so it goes on by itself if the other one catches up. A founder's empty disk is not lost.

**Damage needed an exception.** A leader finds its snapshot rotten just when it sends it to an emptied follower, which makes
two lost disks (`DamagedDiskTest`). But its vote and log are sound, and say exactly how far it had come. So it reads them
before it moves them aside, and goes on if another replica has that much. It remembers this only until its next restart.

**The override needed two more rules for tokens to leap.** The next leader is the replica that kept its disk, so that one must
have been told: the override is refused while any replica is silent. And that replica might still lead from before the loss,
if it was frozen, so the floor's term is raised by one, which forces a new reign.

Still open: an old disk and a lost one together look like one lost disk. And a second override may reuse tokens, if the
log that it goes on from had missed the first one's leap.

## Limits of the evidence

The experiment had one group, fixed membership, and SIGKILL in place of a real power loss. Most
scenarios ran once. The guard cannot help if every disk that held a write loses it, if two copies of
one node run at once, or if a disk is rolled back under a running process. It relies on SOFAJRaft
1.4.1 storing its vote before it asks for others, so that version is pinned.

The code and raw output are in commit `f5bc3f7`, under `journal/spikes/rejoin`.
