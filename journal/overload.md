# Overload

The target: at twice the highest rate, at least 80% of that rate still completes, memory stays bounded, and
no election is provoked. The first round dealt with a shard's limit, and [the second](#second-round-the-queue-is-in-the-network) with the network's.

## How it was measured

Three nodes on one core each, with 2 GiB of heap, and `bench --nodes` with 100 clients and four databases on five
other cores. One workload steps through rates of `update`s for 6 to 12 s each, with Zipf 0.5 over a million
entities and a `timeout_ms` of 5,000. *Goodput* is the successes a second in a step's last 5 s. A closed loop of
1,500 writers gave 12,000 to 20,000 a second, so 20,000 is called saturation. Other work shared the machine,
each figure is from one run, and differences of a quarter mean nothing.

## The problem

A shard began everything that reached it, up to 100,000 requests. Its queues grew until they were longer than the
callers' patience, and from then on it worked only for callers who had left. Ten seconds of light load did not end that.

| offered | before | after |
| --- | --- | --- |
| 5,000 | 4,957, median 12.1 ms | 4,959, median 11.5 ms |
| 1,500 writers | 16,584 | 19,644 |
| 20,000 | 16,794 | 20,265 |
| 40,000 | 240 | 24,241 |
| 80,000 | 0 | 25,061 |
| 5,000 again | 0 | 5,072 |
| outcomes left unknown | 228,057 | 234 |
| `/v1/status` silent for 2 s | 9 times | never |
| changes of leader | 0 | 0 |
| most heap in use at the end of a collection, on one node | 1,514 MiB | 875 MiB |

A cold start is an overload too. In another pair of runs, 10,000 a second from the first moment cost 169,969 failures
in 30 s before, and that run saw five changes of leader. After, it cost 367, and there was none.

## What was chosen

**The shard bounds what it has begun** (`Intake`), at 2,048 requests that wait for a majority, a worker or the log.
Waiters and holders do not count, so a convoy and callers who think keep nobody out. The rest queue, and
are refused after 100 ms, but only once the queue has stood for a second, so that a burst or a pause refuses nobody.

**The client sends what the shard serves** (`Throttle`). After an `overloaded` refusal, each success on that route
earns 1.125 new requests. A call that was held back for longer than it has left is refused without being sent.

| option | at 40,000 | at 80,000 | unknown at 80,000 |
| --- | --- | --- | --- |
| neither | 0 | 0 | 31,363 |
| the shard alone, 1,024 begun; each call retries by itself | 9,363 | 1,840 | 96,077 |
| both, 1,024 begun; a held call is sent if it has 1 s left | 20,641 | 15,722 | 17,473 |
| the same with 4,096 | 18,692 | 17,824 | 60,629 |
| **both, 2,048; sent if it has as long left as it was held** | 23,816 | 22,304 | 225 |

These five ran while the records were still in RocksDB, and the first had not recovered from its cold start.
We had expected refusals to be cheap enough for the shard
alone to do. They are not: each is read, queued, answered and sent again, on the cores that the real work needs. And a
queue that is served in order sends only calls at the end of their time, unless it drops them early.

Considered, and not built:

- **A second inbox of lower priority** on the shard's thread. It sees only that thread, and not a full log or a slow
  worker. In `core`, the bound also runs in the simulator.
- **A window of open requests** for each route. Locks that wait in a convoy would fill it for seconds.
- **A bound on the age of begun work.** It would take a slow link or disk for overload.

## What it must not harm

Beside 4,000 updates a second, nothing failed in any of these, before or after. Medians, in ms:

| | before | after |
| --- | --- | --- |
| 5,000 callers at once | 171 | 296 |
| the same on one entity | 725 | 1,812 |
| 5,000 writers who think for 1 s | 1,215 | 1,169 |
| 5,000 writers on one entity | 921 | 987 |
| 19,000 patching one entity | 4,518 | 6,566 |

The first two rows were noise. Three more of each, as the JVMs warmed: 320, 376 and 126 before against 339, 297 and 110
after; on one entity 1,370, 1,198 and 455 against 1,346, 1,224 and 501. The last row was not repeated.

40,000 patches and 40,000 reads a second together completed 11,170 of each. With the bound set to 2 and the times to 20 and 5 ms,
so that the simulator meets them all the time, 5,000 seeds found no violation.

## What is left

- At overload the wait is in the client, for up to half of a call's timeout. Callers who would rather fail than wait need a short one.
- Other clients get `BUSY`, or 429, and must slow down themselves. The second row above is what happens if they do not.
- 19,000 patches that reach one entity at once delayed the other updates by over 3 s and cost leases, before as after.
- The bound is a constant. By arithmetic it caps a shard at 20,000 updates a second if each spends 100 ms with it.

## Second round: the queue is in the network

On 24 nodes, `growth.json` [completed 140,000 a second](earlier-figures.md#growthjson) where it could do 244,000. The shards were
not busy, so they refused nobody. Each client sends each node three updates a second, so every message is a packet, and is acknowledged
by another. Once packets are dropped, repeats, pings and new connections add more.

### How it was measured

Three nodes did not show it: with 6,000 clients they completed 80,000 a second. Half of `growth.json`'s cluster did: 12 nodes and 12
load machines of 8 cores, with all 6,000 clients. Idle links took 1.1 to 1.5 ms, and at any time a few machines lost up to 3.6 cores
to other tenants. It held 200,000 a second at p99 78 ms, and 240,000 for 8 s at p99 4.5 s, so twice the highest rate is 480,000.

    FENCEPOST_JAVA_OPTS=-Dfencepost.client.threads=5 ./fencepost bench workloads/flood.json --nodes $NODES --load-machines 12 --stores records=4

*Goodput* is the successes a second from 10 to 30 s. Each row is one run, in the order in which they ran, of `f9d7c31` with the
change named. Every verdict names `too_many_failures`, as it must, and no other rule. No node had over 3.6 GB of heap or 4.8 GB resident.

| | goodput | unknown | functions run again | lag p99 s | elections |
| --- | --- | --- | --- | --- | --- |
| before | 145,000 | 3,806 | 35,088 | 8.5 | 0 |
| paced to a queue of 30 ms, volleys of 4 (`08ce683`) | 242,000 | 143 | 2,760 | 0.5 | 0 |
| the same with 15 ms, volleys of 8, and the least transit kept for 30 s instead of 10 | 364,000 | 13 | 1,851 | 0.3 | 0 |
| no pacing; a write tick of 5 ms on both sides, and delayed acknowledgements | 177,000 | 972 | 9,215 | 4.2 | 0 |
| begins at 30 ms and steers to 15; gives up if cuts do not help (`0bc3baa`) | 329,000 | 8 | 12,403 | 2.9 | **2** |
| before | 156,000 | 2,590 | 31,709 | 12.9 | 0 |
| `0bc3baa` again | 353,000 | 12 | 2,479 | 0.3 | 0 |
| **and single calls until pacing has helped (`8581200`)** | 382,000 | 0 | 5,838 | 0.6 | 0 |

So 60 to 65% of the highest rate completed before, and now 160% of it. The last four paced runs differ by no more than the machines did.
The two elections were of one shard, whose leader was losing 3 cores. Its reign ended 2 s into the flood, when clients had hardly begun to pace.

### What was chosen

**The node says how long it had a request** (`micros_at_node`), for about ten requests a second on each route. The rest of the round trip
is *transit*. A convoy, a slow disk and a caller who thinks do not show in it, and it costs no packet (`TransitWatch`).

**A route whose transit has stood 30 ms above its least for a second is paced** (`Pacer`). The pace falls while transit is 15 ms above the
least, and rises while it is not. Locks, patches and reads wait in the client, and are refused as `BUSY` once they have waited for
longer than they have left. Commits, renewals and releases never wait.

**What has gathered leaves together,** up to eight calls, and the pause after them pays for all. They share a packet, and mostly so do
their grants, commits and answers. That is why goodput ends above the old limit: a node took in 105,000 to 110,000 packets a second
for 382,000 updates, against 113,000 to 132,000 for 145,000. Its CPU fell from 173 µs an update to 112.

### What lost

- **A write tick and delayed acknowledgements** (`907eafd`, removed in `ea885e3`). A connection that carries a few messages a second has
  nothing to gather in 5 ms. At the peak with 600 clients, a tick of 3 ms saved no packets, and turning `TCP_QUICKACK` off saved under a tenth
  of those that a node takes in. Together they bound nothing, so the collapse stayed.
- **A window of open calls** was not built. The least window is one, which for 6,000 clients and 24 shards is 144,000 open calls, where
  244,000 a second need 11,000. `Throttle` has the same flaw: it never sends fewer than four calls a second on a route, and `growth.json` offers three.
- **Credit from the node** was not built. A node does not see a queue at the client's end, and that was the longest.

### Wrong guesses

- **That any threshold under a lease would do.** These links queue about 40 ms and then drop. Steering to 30 ms above a least that
  crept up with the queue kept them dropping: goodput began at 286,000 and sank to 217,000.
- **That big volleys are free.** The pace is steered once for each volley. With up to 32 calls and no second of grace (`907eafd`), a cold start at the
  peak cut the pace, and it took long to return: the warm-up's p99 reached 3.9 to 8.7 s in three runs of four, against 0.7 and 2.2 s before.
- **That a longer way is soon told from a queue.** We added 80 ms to one load machine's link in mid-run, at 20,000 a second. With `0bc3baa` its
  clients ran at 40% of their rate for 15 s, and 4,541 updates failed. Now they send single calls until a round is timely, and stop pacing after twelve
  cuts in vain. The same step then cost them p99 2.1 s for some five seconds, and none failed.

### Where bytes run out instead

Three nodes capped at 250 Mbit/s, 6,000 clients. They hold 25,000 a second; 56,000 were offered for 30 s. Volleys save little here.

| | goodput | unknown | lag p99 s | new reigns | seconds without a full `/v1/status` |
| --- | --- | --- | --- | --- | --- |
| before | 23,100 | 1,310 | 1.9 | 7 | 6 |
| `0bc3baa`, the same machines | 27,800 | 6 | 0.2 | 0 | 0 |
| `8581200`, other machines | 27,200 | 2 | 0.3 | 0 | 0 |

### What it must not harm

`peak-short.json` on sets of three nodes and three load machines, old and new in turn. All were clean.

| | p50 / p99 ms, run by run | node CPU µs an update |
| --- | --- | --- |
| before | 12.0 / 30, 14.9 / 69, 18.5 / 188, 20.6 / 499, 14.9 / 150 | 186 to 190 |
| `0bc3baa`, then twice `8581200` | 12.9 / 43, 18.3 / 97, 16.3 / 108, 15.4 / 67, 15.7 / 64 | 187 to 193 |

In `convoy.json` cut to 30 s, 5,000 writers completed 19,983 updates by lock and 113,161 by patch with `0bc3baa`. The runs of the old code
before and after it completed 19,580 and 104,585, and 16,697 and 83,926. `torture --seconds 90` was clean with seed 41 (`0bc3baa`) and seed 42 (`8581200`).

### What is left

- A flood's first five seconds or so are as bad as before, and can cost an election. Replication has no precedence on the link.
- Beyond the old limit, updates wait in the client for seconds: p50 was 3.7 s in the last row. It is a way to survive, and no way to a p99 of 20 ms.
- A link that becomes over 30 ms longer costs its clients a few slow seconds. A node or client that is starved of processor time looks the same.
- After twelve more cuts than raises the client takes the delay for distance. A flood of over four times what the bytes allow would get past that, by arithmetic.
- Only the Java client paces. It has two controls in a row, `Throttle` and `Pacer`, and one might do for both.
- All 24 nodes were not run again.

## Third round: the pacer made spells of its own

Short disturbances used to end in minutes of long waits. An [independent check](independent-trials.md) then saw the cause plainly. On a starved machine the Java client made two to five calls a second for 110 s, while HTTP callers of
the same cluster were served in 0.4 s. The pacer had two faults.

- **Jitter wore the pace down.** A late round cut it by a fifth and a timely one raised it by a tenth, and the two cancelled in the count that decides whether pacing is in vain. So a way that was late half the time
  ended at one call in two seconds. Pacing now ends, and the tolerance doubles, as soon as the pace is down to a quarter of the rate at which it began.
- **A want of processors passed for a full network.** A message that lies in a socket while its thread waits for a processor counted as transit. Holding back is the wrong answer to that, because larger batches are what lets a busy
  process catch up. Each event loop now measures how late its own timer fires (`LoopLag`). The node sends that as `micros_behind`, and the client takes it and its own lag off a late transit.

`PacerTest` has a case for each, and all failed before. We considered judging by the kernel's estimate of the round trip, but delayed acknowledgements spoil it for requests that wait for a lock.

With the pacer out of the way, a starved shard's queue grew in front of its thread, where the intake could not see it. Two runs with three and seven cores stolen collapsed to 7,000 and 17,000 updates a second.
[Begun work now goes first](slack.md#what-we-tried) there too. After that change, 140,000 a second were offered for 8 s on a host that took 4.4 cores. Over 30,000 of each second's updates were still saved, and ten seconds after the flood the
worst window's p99 was back under 200 ms.

**The flood on twelve separate nodes has not been run again** with these changes. A route whose fair share is under a quarter of its rate now escapes the pacer sooner.
