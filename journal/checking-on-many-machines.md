# Checking on many machines

## The problem

`growth.json` leaves 174 million operations, 522 million writes and some 350 million rows in the stores. In the checker's
tables that is 54 GB, and it was all gathered on one machine of 32. `records` takes 250,000 writes a second, where the
[stand-in](stand-in-store.md) had managed 183,000 at best.

## Dividing the check

No promise spans two entities, so machine *i* of *n* takes the entities whose number leaves *i*. The question was how the stores'
rows get to it.

| | why not, or why |
| --- | --- |
| Each machine asks each store for its share, and the store filters | The first plan, and not built. A share is no range of a history, so each store would read all it has 20 times. Once took 62 s |
| Shares that are ranges of keys | The scan becomes a seek, but the history is still read 20 times |
| Only count, and compare running hashes | [Cannot](history-checker.md) settle an unknown write, or time the lag |
| **Each machine reads its own stores once, and serves those rows with its clients' history** | One pass, over loopback. Only hashes of the values cross the network, and the store needs no change |

A database's writes for one entity come from one store over one connection, so they stay in order. A stream that is cut short
anywhere is an error, and not a smaller history; the machine then fetches everything again, twice at most. Times are put in the leader's terms as rows are sent.

The leader adds up verdicts, backlogs and histograms. Two things need the whole, and wait for that: whether the status was true,
and when a database had caught up, which the lag figures depend on. So those are a second question to each machine.
A step of a rate search is a third kind, over the last round alone. One machine asks itself the same questions.

Every bad history of `CheckerTest` goes through three shares, as bytes and JSON, and must give the very verdict that it gives whole.
Before the preload the machines divide their empty histories, so that a port that cannot be reached costs seconds and not a run.

A window's histogram went from three digits to two. There are 7,000 of them from each machine, and at three digits few of their
values share a bucket. The figures for a whole run keep three.

### Measured

A made-up twentieth of `growth.json` (8.7 million operations, 26 million writes), on 8 cores of a machine whose load average was
40 to 75, with 4 GiB of heap. One run.

| | seconds | CPU seconds |
| --- | --- | --- |
| picking out 20 shares, and sending 2.7 GB over one loopback connection | 10.6 | 25 |
| the check, and the streams' figures | 12.6 | 43 |
| the lags | 7.5 | 9 |
| at the leader: parsing and adding 20 such answers, of 8 MB each | 3.3 | 10 |

That is 9 µs of CPU for an operation, and 310 bytes twice over. The process was 9.8 GB resident at most. Reading a store of full size
took longer than all of it: 62 s, at a load average near 100.

## A database in several stores

`DividedStore` divides a batch by Murmur3 of the entity, and puts the answers back in order. With the shards' own hash, each node would
talk to one or two stores, and batches would be fewer and larger. But one shard's backlog would then drain into one store, and a split
would matter to the databases. A batch fails if any of its stores does; offering it again is harmless, as after any outage.

With seven for `records`, all 34 stores take about 36,000 writes a second. Each gets ten batches a second from each of 24 shards,
8,160 in all. A batch cost 1.25 ms when it had a sync of its own, so that is at most 0.3 of a core for each store, and 10 cores in all.
It grows with nodes times stores, and not with the rate: at 100 nodes it would be 1.25 cores for each store, unless more batches share a sync.

One store, filled from 24 connections at a load average of 75 to 108, so the rates are lower bounds:

| | writes a second | cores | batch p50 / p99, ms |
| --- | --- | --- | --- |
| 7.7 million new entities, as fast as it took them | 117,000 | 1.2 | 73 / 313 |
| 6.5 million writes at random, the same | 42,000 | 0.9 | 234 / 927 |
| at random, 240 batches a second | 35,000 | 1.2 | 34 / 170 |

The second row leaves little room above the workload's rate. Whether the store or the crowded machine held it there was not separated.
The folder was 7.7 GiB at most, and 3.9 at the end. A store whose 24 callers each kept four full batches in flight, as in a catch-up,
stayed within its 256 MiB of heap, with a pause of 0.2 s about once a second.

## The other limits

- **The preload** went through all 6,000 clients, so nearly every request was a packet of its own. It now uses one client for each core.
  Three nodes on an uncrowded machine then took 120,000 a second; the old way was not measured beside it. One failed write used to end
  the run, which among 90 million is too likely, so it is tried twice more. The run then gives its figures, but its verdict is not clean.
- **Connections** are opened at 2,000 a second, and a file limit that is too low is refused by name. Two processes with 7,500 each
  connected in 10 s. They use under half of 16,384 ephemeral ports, and a client pings only while it is owed an answer.
- **A node's disk.** With 1.8 million entities and 1.68 million updates, 0.16 of a node's share, its state was 2.9 GiB and its logs 0.6.
  The whole would be 19 GiB. That run had a node killed by hand and left down, and was clean.
- **The shape** was tried on one machine at a small scale: 24 nodes and 34 stores with a node killed, and a rate search by 20 processes. Both
  verdicts were clean. Their waits say nothing. [The full size](earlier-figures.md#growthjson) came later, on 34 load machines: reading the
  stores took 46 s and the check 19. We had guessed that cores would be tight, and it was the packets.
- **The pacer** still draws every arrival on every machine. That took 3.2 s for all 84 million, 1.5% of a core, and it keeps the
  traffic the same however it is shared out. It was left alone.
