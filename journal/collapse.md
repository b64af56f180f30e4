# Three loops that kept a cluster down

A surge, a cold start or a node's return could leave the cluster serving a tenth of its capacity for as long as the load lasted.
No answer was wrong, and Raft played no part. [The earlier work on overload](overload.md) had missed it, because it measured with 100 clients and three shards.

## The problem

Timelines of a collapse, and switches that were thrown in the middle of one, showed three loops.

- **A. Refused work came back without limit.** Each route had its own throttle, which earned four calls a second from time alone. With 1,750 clients and 24 shards that is 168,000 requests a second.
  Each hold also restarted the clock that should have ended a hopeless call.
- **B. A loop read without limit, and admitted by count.** More requests made longer turns, which began fewer a second. Commits and replays stood in one queue behind stale locks.
- **C. Clients hung up on a busy node and dialled again,** within 400 ms, and tried detours too. Accepting those kept the node too slow to greet anybody.

## What was chosen

**A.** A client has one throttle and one retry budget for each node (`Restraint`). While a node goes on refusing, time earns only one call in 2 s. The throttle holds only the shards that have refused,
since one hot shard would otherwise use up what its neighbours earn. A write in doubt passes both. Once a call has been dropped as too late, the newest go first:
by arithmetic, a queue of 15 s that is served in order needs another 35 s to drain at 0.7 of the capacity. The shards also share their probes for a leader.
The Python and TypeScript clients have only the budget, because an answer over HTTP does not say which shard or node is overloaded. They were not measured under load.

**B.** New work has its own queue in front of the shard's thread (`Inbox`), and is dated when it is read. A turn handles what clients send for 8 ms, or for as long as the last turn's work took, and postpones the rest (`Reading`).
For each millisecond of reading it may do its usual work once more, up to eight times. The bytes are still taken from every ready socket, up to 16 KiB and one read more, so that a ping gets its pong.

**C.** A greeting that failed doubles the patience with the next, up to 6.4 s. Pauses between dials grow to 2 s, and an election cuts them short. A node bounds the connections and detours that await a greeting.
A stream that carries calls is still given up after 1.6 s of silence.

## How it was measured

Three nodes had one core each and 24 shards, and only the JVM's first compiler, except in the cold start. The load and eight stand-in databases had three other cores. Five such clusters ran side by side on 32 cores.
Calls had a timeout of 30 s. *Before* is `d515ee41`, and *after* is the same with these three changes. The capacity was about 12,000 updates a second after, and varied with the host.
*Goodput* is the updates completed a second, in windows of 5 s. The load itself refuses calls beyond 252,000 open ones, and those count as failed.

### With 2,600 clients, three runs each, in turn

The *curve* offers 7,500 to 60,000 a second in 48 s, and then 10,500 for 40 s. The *cold start* and the *cut*, which kills all nodes for 3 s, offer 10,500. The *death* of one node for 16 s offers 13,500, which is more than the capacity.

| | before | after |
| --- | --- | --- |
| curve: goodput from 20 s on | 0 to 4,000 | 8,000 to 14,000 |
| curve: most requests read a second | 92,000; 97,000; 96,000 | 31,000; 35,000; 34,000 |
| curve: outcomes unknown | no report; 60,470; 57,490 | 33; 43; 81 |
| curve: windows without a full status | 20; 20; 19 | none |
| cold start: failed | 624,032; 517,317; 520,664 | 74,118; 38,289; 71,607 |
| cold start: goodput from 25 s on | 1,000 to 5,000 | 10,000 to 14,000 |
| cut: failed | 603,007; 541,628; 569,624 | 297,063; 230,746; 280,074 |
| cut: goodput from 40 s on | 0 to 3,000 | 4,000 to 10,000 |
| death: failed | 877,216; 770,969; 814,151 | 303,150; 258,091; 286,231 |
| death: goodput from 10 s on | 0 to 2,000 | 6,000 to 10,000 |

### What each gains by itself

The same workloads. Each row but the first and the last is one run.

| | curve: goodput from 20 s on | most requests a second | unknown | cut: goodput from 40 s on | failed | most dials a second |
| --- | --- | --- | --- | --- | --- | --- |
| none | 0 to 4,000 | 97,000 | 60,470 | 0 to 3,000 | 541,628 at best | 17,400 |
| A | 5,000 to 8,000, on a slow host | 21,000 | 0 | 1,000 to 3,000 | 475,810 | 20,700 |
| B | 4,000 to 12,000 | 153,000 | 18,062 | 0 to 3,000 | 507,630 | 19,600 |
| C | not run | | | 0 to 4,000 | 525,228 | 11,800 |
| A and B | not run | | | 0 to 6,000 | 449,017 | 17,500 |
| all | 8,000 to 14,000 | 35,000 | 81 | 4,000 to 10,000 | 297,063 at worst | 12,300 |

So A ends the collapse under a surge. B keeps about half the capacity for clients that lack A, but their queue does not drain. After a cut it takes all three.
With B alone, the checker also found that status misreported a database's lag after the cut. That was not looked into, and no other run showed it. Otherwise the only rule broken was `too_many_failures`.

### With 1,750 clients and two thirds of those rates

The host was busy, and most of all in the first run. The curve of that run did not end within the 132 s allowed, and gave no figures. Nor did one cut of the old code.

| | before, one run | after |
| --- | --- | --- |
| curve: goodput at 20,000 and 40,000 | not run | 11,000 to 12,000 in both runs |
| curve: level again after the fall to 7,000 | not run | in about 20 s, in both |
| death at 9,000: failed | 482,992 | 76,508; 17,001; 574 |
| cut at 7,000: failed | 347,047, and it never recovered | 137,612; 87,682; 72,334 |

### What it must not harm

`peak-short.json`, and `node-loss.json` cut to 50 s and without its preload, with `--heap 4g`, in turn. Nothing failed, and every verdict was clean. The host took up to a core, so the tails are too noisy to show a small change.

| | before | after |
| --- | --- | --- |
| peak: p50 / p99, ms | 4.9 / 457; 3.7 / 10.7; 4.1 / 15.7 | 4.2 / 10.8; 3.8 / 13.0; 5.3 / 42.1 |
| a leader's death: longest without service, ms | 220; 235; 208 | 241; 269; 262 |
| on two nodes: p99, ms | 21; 32; 24 | 20; 25; 27 |
| during the return: p99, ms | 326; 480; 674 | 1,637; 137; 116 |

The time without service was some 40 ms longer in each pair. The rationed probes are the likely cause, which was not tested.

## Wrong guesses

- **That a shard could leave the throttle after 32 successes in a row.** The calls that it still had in the line then earned nothing, and a test hung. Now every success at the node earns, and leaving also takes 2 s without a refusal.
- **That one quick repeat is enough for a call which gets `BUSY` alone.** It was then tried four times in its first second, where a test wants five. Each node now has a small ration of quick repeats.
- **That a quiet host would carry half as much again.** It did not, so the first table's rates are harsher than was meant.
- **That the backlog of an outage should come in through the throttle.** A route whose calls had waited 2 s for a leader counted as overloaded. Beside the three cuts at 7,000, that left 885, 197 and 480 outcomes unknown,
  against 2,282, 1,019 and 1,054. But 146,304, 87,717 and 160,211 calls failed, so it was left out. It is three lines in `Route.flush`.

## What is left

- After a cut, these nodes of one core serve little for 20 to 25 s, so many calls still reach their timeout, and up to 6,000 outcomes stayed unknown. Clients also dial up to 12,000 times a second while the nodes are away.
- A node's death and return near the capacity still fails calls with `BUSY`. Catch-up takes no heed of the room that is left.
- In one cut on contended cores, where 1,200 clients shared one core with the databases, 180,509 functions ran again and 26,018 outcomes stayed unknown, while the nodes had time to spare.
  A client that is short of processors takes more previews and grants than it can use in time. Nothing bounds that.
- No more than three nodes were run.
