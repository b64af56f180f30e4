# Measuring a collapse

## The problem

A surge, a cold start or a node's return could leave the cluster at a fraction of its capacity. The trials that showed it were scripts with fixed rates, on hosts whose speed varied by two times.
So "0.7 of the capacity" was anything from 0.35 to 1, and two runs could not be compared.

## What we did

A workload can give its rates as shares of a capacity that the same run measures, and limits that the verdict enforces.

| way to find the capacity | outcome |
| --- | --- |
| The search for the highest rate | It takes minutes, asks for a p99 of 20 ms that one core never gives, and overloads the cluster on the way. Not tried |
| Offer too much, and count | That is the collapse itself. Not tried |
| Callers who wait for their answers | Chosen. It takes 12 s. Three numbers of callers are tried, since the best depends on the machine |

Such callers fill batches better than arrivals at random do, so this capacity is on the high side, and the limits are strict. Each node is confined to one core, because one machine's load ends near 80,000 a second, and must offer four times the capacity.

The first trials also proposed limits on the requests that the nodes read, on connections, on how often a shard moves and on idle cores. `bench` does not measure those.

## Why bursts of stolen time hurt

With its retry budget, an early trial still fell to 1,175 updates a second of 4,000 offered, while all three nodes were stopped for half of the time. Nobody knew why.

**That fall was plain overload.** The trial's own probe shows that its host was 1.8 times slower just then. So a nominal 0.4 on half of the time was about 1.4 of the true capacity. With the capacity measured in the run, we saw nothing refused and nothing failed.

**Most of the wait is unavoidable.** An update needs its leader to run three times and a follower once. We simulated just that, with no queues, and 2 or 20 ms for each step. The product ran on one core for each node, with six shards and only the first compiler, once or twice for each cell.
The table gives p99 in milliseconds, over windows of four seconds.

| who is stopped half of the time | simulated | 1,500 a second | 4,500 a second |
| --- | --- | --- | --- |
| one node, in bursts of 100 ms | 130 to 200 | 200 | 240 to 820 |
| all, in bursts of 100 ms | 210 to 320 | 250 to 400 | 670 to 1,100 |
| all, in bursts of 400 ms | 710 to 850 | 680 to 1,200 | 1,100 to 1,700 |

At 4,500 a second the nodes used 70 to 85% of the time that they had left, and the rest is that queue. Two things are the product's own:

- **A hand-back in the middle of it** gave the worst window of each run: 770 ms at the light load and 1,600 to 1,800 at the other, with 1,200 requests sent again. A node's probation had ended while all three were being robbed, and it took its shards back.
- **One robbed node keeps its shards for 7 to 13 s.** Once it has given them up, p99 is 25 to 85 ms. By reading, its mean wait lies near the least that counts, and busy peers on one core seldom show the free processor that a hand-over asks for.

We guessed that a pause makes waiting requests look stale, so that the intake refuses them. Its counter stayed at 0. At each of three hand-overs, all shards answered little for 300 to 500 ms. In the one that we profiled, all three collectors were running then, each on its node's only core. We did not settle whether that is the cause.

The limit of 0.8 in each window is tight but fair. The simulation's worst window in 200 runs was 0.84. The product's was 0.79 to 0.94.
