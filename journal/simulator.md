# The simulator

**The problem.** The core's worst cases need three or four things to coincide: a chain is parked, an
offer that timed out arrives after all, an operator retries, and the leader changes. Real processes
get there by luck, and cannot be made to get there twice. The core has no threads, clock or I/O of its
own, so it can run on one thread with all of those drawn from a seed.

    ./fencepost simulate --seeds 100000 --threads 8
    ./fencepost simulate --seed 42 --trace      # the whole story, line by line
    ./fencepost mutants                         # plants defects, and sees each caught

## What a seed does

It draws settings far below the defaults, up to 24 clients, 40 entities and 3 databases, and a mix of
faults with some kinds left out. A storm of 1 to 10 simulated seconds follows. Then one thing is mended
at a time, and all that can finish must: first with one database still down, then with chains still
parked, then everything.

| choice | why | what it costs |
| --- | --- | --- |
| A model of the log, not Raft itself | JRaft has threads and clocks of its own. The model does all that the core's port allows, far more often than Raft would | Nothing here tests the adapter, syncs or the restart guard. Real replicas and processes do |
| Check each answer as the node sends it, against the committed log | A failure stops at its cause, and an answer that the network then loses is checked too | The checks read the log's format. They share no code with the core |
| Simulated clients, not the Java library | They can be ruder: they double messages, reuse tokens, and send a finished write again 8 s later | The library has its own tests |
| Many short runs, not a few long ones | A failure's trace is a few thousand lines | Large counts are out of reach, see below |

`harness.sim.Rule` lists what is checked.

## The result

100,000 seeds took 97 s on 8 threads of a busy 32-core machine, with no violation: 26.4 million
requests, 9.5 million saved updates and 605,000 reigns. The command prints how often each rare thing
happened, and the test suite fails if one never does. Some of them:

| reached | times | in seeds |
| --- | ---: | ---: |
| a request went to a deposed leader | 462,818 | 40,642 |
| an entry was committed by its leader's successor | 91,733 | 33,744 |
| replay skipped an entry that followed a lost one | 32,224 | 18,509 |
| a commit was saved after its lease ran out | 197,616 | 50,902 |
| *unknown* proved saved | 162,818 | 45,874 |
| *unknown* proved refused | 95,807 | 41,538 |
| patches shared a turn | 93,646 | 19,170 |
| a snapshot with a backlog was restored | 44,012 | 22,219 |
| a batch overtook another | 154,592 | 38,113 |
| a chain was parked because its database was ahead | 13,781 | 11,120 |
| a commit was too old for a receipt | 13,922 | 8,954 |
| `BACKLOG_FULL` | 136,620 | 6,265 |
| a batch was full | 5,907 | 333 |

The next 250,000 seeds were clean too. Before that, it had found three [bugs](bugs.md) in the
core. None lost an update.

**What it does not reach.** By JaCoCo, 10,000 seeds run 1,922 of the core's 2,022 lines. The rest is
mostly bad input and checks that must never fire. It also never fills the bounds that are constants:
20,000 chains, 2,000 entries in a batch, 64 MiB of unreplayed log, a record of 8 MiB. `StoriesTest`
goes past the first two. Reported lag is checked to be never too low, and to end at zero; nothing
bounds it from above in between.

## Checks that can fail

`lab/harness/mutants` holds the defects as patches, each naming the test that must catch it and the words
that it must fail with. The first eleven were caught, in 3 min 48 s. Two came later, and are caught too:
`lease-outlives-its-end`, and `cut-off-node-answers`, which shows that torture's probe of a cut-off node can fail.

| defect | caught by | as |
| --- | --- | --- |
| the lock freed before the commit is durable | seed 1 | the lock had passed on before the update was durable |
| a grant without the majority | seed 1 | answered a lock while cut off |
| a read without the majority | seed 1 | answered a read while cut off |
| a queue trimmed past an unconfirmed entry | seed 1 | less lag reported than the database has |
| a commit called refused by a deposed leader | seed 57 | saved, and called refused |
| tokens reused after a change of leader | seed 1 | a token given out after a higher one |
| no receipts | seed 1 | a patch ran a second time |
| a store that ignores `previous` | `StoreConformanceTest` | applied where *gap* was due |
| an acknowledgement before the sync | `PowerLossTest` | an acknowledged version is gone |
| no restart guard | `RestartTest` | a replica that lacks a write is elected |
| a guard on votes only | `DeposedLeaderTest` | a deposed leader commits |

Second lines of defence got in the way twice. Without the guard, the replica that had the lost write
stopped itself, and the test's JVM with it; so that patch removes this check as well. Without syncs,
nodes that had lost all of their log served nothing at all; so the test now starts from a flushed log.
Replay's check of the base version would likewise turn a lock freed early, or a reused token, into a
crash, but the simulator objects first.

## What we got wrong

- The lease check first held that a commit arriving after the lease's end is never taken, and seed 773
  broke it. The check was wrong: until the leader has noticed the end, nobody else has the lock. It now
  requires that a commit in time is never fenced, and that no grant follows an unused one early. That
  alone let a lease run on for any time, so it also requires that none is taken once the leader has ticked past its end.
- The check of `TOO_OLD` excused deposed leaders, and so hid a bug for 75,689 seeds.
- A seed names a run only for one version of the code: one more kind of fault changed what every seed
  does. So each bug also has a test that sets up its case by hand, and was seen to fail without the fix.
- A protobuf message's hash can differ between JVMs, so one map in the core had no fixed order. Now the
  traces of 300 seeds are equal under `-XX:hashCode=0` and `-XX:hashCode=3`.

## Splits and moves

`simulate --grow` also splits shards, up to five, and replaces their replicas, while each shard has a storm of its own. It is a
separate mode, so that the older seeds still tell the same stories; 400 of them gave the same counts before and after.

A child's log is modelled as its parent's up to the split, and the two share each entity's history and the databases. So every
check reaches across a split unchanged: a receipt that did not go with its range shows as a write that ran twice. To the core, a move is only a
replica that starts with nothing and one that goes. Who votes meanwhile is the business of [the model](membership-safety.md) and of torture.

The first design made a split an ordinary record that ends the reign when it is replayed. But followers may replay it first and
serve the child, while a majority still confirms the parent's leader, which would then show an old record. We saw that while writing it, and
now end the reign *before* proposing. With the first design planted again, seed 1336 showed the old record (seed 2293 does, since couriers read witnesses). 40,000 seeds of the present one are clean.
