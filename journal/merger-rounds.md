# The merger's rounds

## The problem

[Lanes](lanes.md) need batches of 12,000 updates or so, and no pause between them. The [merger](commit-order.md) borrowed 4,000 at most, wrote them, gave them back, and only then borrowed again.
Each offer also waited for one more mark of the merger's own shard, since the marks compared its tokens with other shards'.

With 24 shards on a crowded machine, a lightly loaded database had also got its updates in bursts, up to 23 s late, while status said that they waited for one shard.
Every courier with work began to merge, and borrowed from all shards at once. Of two that met, the one with the higher hashes gave up. While calls are slow, that frees shards faster than the winner learns of it, and the next rival takes them.
A round that lacked a loan after 2.5 s then made way for another 2.5 s. The simulator showed it once its calls were slowed. That it was the cause on the crowded machine is an inference.

| 24 shards, a burst of 40 updates; the longest wait of five bursts, over ten seeds | before | with the first shard's loan as the role |
| --- | --- | --- |
| calls of up to 3 ms each way | 30 to 40 ms | 30 to 40 ms |
| up to 30 ms | 120 to 220 ms | 80 to 100 ms |
| up to 100 ms | 0.6 to 1.3 s | 0.26 to 0.35 s |
| up to 200 ms | 2.9 to 6.8 s | 0.58 to 0.72 s |

## What was chosen

- **The first shard's loan is the role.** A courier asks no other shard until it has that. So there is still no election, and rivals hold nothing. The rest after a failure begins at 250 ms, and doubles.
- **A loan grows at its end, and is settled from its front.** The next batch is borrowed and merged while the database writes. Pieces have 2,000 updates at most, so no shard's thread is kept for long.
- **Anything unusual ends all loans.** That is any answer but applied or stale, and any lost message. The next round begins from the oldest update that is not confirmed, as every round used to. So the rules for locks, conflicts and failures did not change.
- **A shard with an update in hand sets no limit.** Only one that has run out does: by the time of its next update, or by the commit clock when it was asked.
  That replaced the rule for clocks that are hours ahead, which relied on the last round being over.
- **Batches double from 4,000 to 16,000** while a full one takes under 600 ms. Live rounds come every 50 ms once they have 1,000 updates, and begin just in time for the database's answer.
- **Each lender sees to its own mark,** also the merger's own shard, and the offer waits for none.

## The options

These were ruled out by reasoning, and not built.

| option | why not |
| --- | --- |
| Only larger loans | The database would idle while they are read, which took 20 to 150 ms of each 300 to 500 |
| Two ordered batches in flight | The second would have to wait for the first's tied updates anyway, and a hole in the first could not stop it |
| Several whole loans for each shard | A batch ends in the middle of a loan, whose first updates would be confirmed a round late |
| The first shard always merges | Its node may be the one that cannot reach the database |

## What failed

- **Keeping what no batch can take.** A shard without backlog lent its live updates, which then lay behind another shard's backlog and could not go out of turn. Every round used to give them back.
  Now a shard lends about its share of a batch, and a loan that has been idle for 400 ms is given back. That also covers a silent shard, for which the first version had a state of its own.
  A fixed 400 ms made loans go back and forth where calls were slow, so it is at least four calls.
- **The fast lane starved the order.** A loan ends before a chain that is out of turn. With `peak-ward.json` on 32 cores those batches took 600 ms, and one followed another. Ordered batches had 20 to 300 updates, and tied ones were 28 s late.
  Marking the chains in the way did not help, since the next batch had others. Now a loan waits for that batch, takes 2,000 updates, and nothing goes out of turn meanwhile. In the simulator, ordered batches went from about 70 updates to 4,000.
- **A wrong guess:** that batches should stay under 250 ms. On PostgreSQL 4,000 took 300 ms and 8,000 took 400, so they never grew.

## Live updates beside a backlog

An update that is tied to nothing must still follow its own entity's backlog. In `outage-ward.json`, the live updates of the first second pull 124,000 queued ones forward, and those of the first four 282,000, by arithmetic.
At 60,000 a second, with nothing left for the order, the lag then reaches 2.4 s. So no order of work gives all of them a lag of one second there, and one without a backlog should not wait behind them.

- The 34 s that were measured on an unordered table had a plainer cause. A courier looked at its line only while it had a free place, and full batches left none. So live updates aged into the backlog unseen. The simulator showed that.
- Chains that wait for their backlogs now have room of their own, 40,000 in each shard. Beyond that they are left to the sweep or the order.
- Once 1,000 wait, a new chain is first asked whether it has any backlog, and passes them if not.
- A chain that the database has left to the order is remembered, so that a busy one is not read and offered again and again.

The fast lane opened once the order was 500 ms behind. [Now](ward-at-the-peak.md#the-fast-lane) it must have stood still for that long, or be a second behind. In the simulator, an untied update arrives within a second beside a silent shard, a locked row, or another shard's slow backlog. Beside a silent shard it did not before.

## Measured

One run each, on a virtual machine of 32 cores, with three nodes and six shards, beside 40,000 updates a second. The commit `99a9a287` has the trace and the stand-in store that claims to have keys.

| | batch | writing | gathering | rows a second |
| --- | --- | --- | --- | --- |
| that stand-in, live | 1,400 | 43 ms | 36 ms | 25,000, which was all |
| the same, at the end of a catch-up | 16,000 | 165 ms | 94 ms | 89,000 |
| the ward on PostgreSQL, draining after the load | 8,000 | 390 ms | 35 ms | 21,000 |

The host took 1.9 cores from the stand-in's run. Gathering is hidden behind writing in all three, so the database's side sets the pace.
These runs were before the order and the fast lane took turns. The ward's peak then got 17,000 rows a second, and had a lag of 29 s at p99. It has not been timed since.

The plans `basic` and `keys` of the promises' check, in which the stall was first seen, were clean afterwards. Each ran once, with six shards, and with four cores to itself.

## What remains

- Each round makes two calls for each shard, and they are not bundled by node.
- While an update is locked or failing, no batch is gathered ahead, and up to 16,000 that wait are lent again every 250 ms.
- When a merger's reign ends, its shard's next leader takes the loans over at once if it has work. Otherwise they lapse after two seconds. Telling the lenders made no difference among busy shards in the simulator, so that was dropped.
- In one check on saturated cores, an ordered backlog stood for 12 s, while a node that had just started led three shards. Either its marks or its first batch took that long. The record does not say which.
