# A ward at the peak

## The problem

The busiest database must take 25,000 rows a second into a table with a unique bed, a foreign key, an audit trigger and an order with each update. Its lag must stay under 250 ms, and it must catch up at 60,000.
[Lanes](lanes.md) existed, but no run of `peak-ward.json` or `outage-ward.json` had ended with a verdict. They now do, and **both targets are still missed.**

`lab/speed/ward-alone` drives one target 1 ms away, without a cluster, and lists the server's dearest statements. With a trace of each round trip, it showed these on PostgreSQL:

- A transaction of one row took 25 ms. Half of that was nine round trips, and half was queries of the catalogue, which were parsed and planned each time.
- Of the statements' time for a row, the department's own `UPDATE` and `INSERT` had 52%. The two writes of the fence had 12%, its lock 4%, the two reads of the row 17%, and the catalogue 14%.
- Both profiles are flat. The server's begins with the search for a buffer and the descent of an index. No method of the client's has over 4% by itself.

On MariaDB, every statement is a message with an answer of its own, and one in eight brings another that times it. Each question about a column or a routine makes a temporary table on the disk, and a transaction asked six.

## What was changed, and what each change gains

These are rows a second on a virtual machine of 32 cores, with 16 lanes and 40,000 patients. One process switched each change off in turn, for 3 s. The first row has the turns before and after, which show the noise. All had the segments described below, but for the last row.

| switched off | PostgreSQL, batches of 16,000 | of 2,000 | MariaDB, 16,000 | 2,000 |
| --- | --- | --- | --- | --- |
| nothing | 32,500, 31,700 | 21,100, 21,400 | 22,400, 23,400 | 16,200, 14,900 |
| Events that are one row of `VALUES` share an `INSERT` | 29,600 | 19,500 | 22,800 | 14,500 |
| The row's digest is foreseen and written with the token, so the fence is written once | 30,000 | 20,300 | 23,200 | 15,100 |
| The untied events of tied updates follow their parts, in sets | 30,200 | | 21,600 | |
| Queries of the catalogue stay prepared, unless the session is pooled | 29,600 | 19,800 | | |
| Segments | 33,800 | | 22,100 | |

So each of the four gains 5% to 9% on PostgreSQL. On MariaDB none shows in the rate, although shared events save a seventh of the server's time. A transaction also has three round trips fewer, MariaDB is asked two such questions, and a lane begins at 100 writes instead of 250. Those were not timed singly.

## Before and after

The same program ran `78a614a5` and the result without segments in turn, three times each, on that machine. It had 20,000 patients, and 5,000 for undeclared code, where both servers ran at once.

| rows a second | before | after |
| --- | --- | --- |
| PostgreSQL, batches of 16,000 | 30,100, 32,100, 29,500 | 33,300, 37,600, 35,900 |
| of 2,000 | 16,500, 19,200, 18,200 | 20,200, 21,100, 21,900 |
| undeclared, on one connection | 3,900, 4,300, 5,100 | 4,100, 5,200, 4,500 |
| MariaDB, batches of 16,000 | 19,500, 17,900, 20,700 | 20,400, 21,000, 21,300 |
| of 2,000 | 11,200, 11,100, 12,500 | 13,800, 13,700, 15,000 |
| undeclared, on one connection | 2,200, 2,300, 2,400 | **1,500, 1,800, 1,700** |

The last row loses a quarter, probably to [the read before each event](lean-transaction.md#what-is-left), which brings two changes of `sql_mode` with it. A table that is known to have no `BEFORE` trigger does not need it, and [is now spared it](tied-beside-lanes.md#undeclared-code-on-mariadb).

With cores idle, the threads waited for one for 35 to 50 µs a row in the long batches, and 75 to 150 in the short ones. So [the kernel's packing](pinning.md) costs lanes too. In one run, MariaDB spent 55 of its 250 µs on the latches of its indexes.

## A stall after every outage

When a server goes away, each lane [blames](stuck-updates.md) its entities in eight groups. In the order of commits those groups are interleaved, and a transaction ended wherever the group changed.
So nearly every update that had been under way got a transaction of its own. With a table that was missing at first, 12,000 admissions went at 82 a second. Now a transaction may mix groups, and has no more entities than the smallest of them.

## The fast lane

It opened once a shard's oldest update was 500 ms old, which two batches of 250 ms reach. On saturated cores it then sent 35 batches a second of 10 updates each, and those kept the order late.
Now an order that moves may be a second late, and the lane rests for 100 ms after a short batch. That was checked only in the simulator. It did not cure the runs below, which fall further behind while they warm up.

## With a cluster

Each row is one run on that machine, which also had the nodes, the load and the server. It had 100,000 patients, 15 s of measuring, `--no-pinning`, and the segments. "Alone" is 25,000 updates a second to the ward and no other database.

| run | verdict | rows a second | lag p50, p99 | callers' p99 | cores: nodes, idle, stolen | plain JDBC, 16 connections |
| --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL beside the whole peak, before the segments and the shorter lanes | clean | 25,100 | 0.9 s, 4.9 s | 7 s | 15.4, 6, 0.8 | 91,000 |
| the same, after | 2,372 calls failed | 22,300 | 0.9 s, 5.3 s | 15 s | 14.7, 6, 1.5 | 83,000 |
| PostgreSQL alone | clean | 24,700 | 0.36 s, 2.9 s | 104 ms | 12.7, 9, 3.9 | 76,000 |
| MariaDB alone | clean | 15,100 | 8.6 s, 25 s | 76 ms | 13.3, 9, 0.5 | 47,000 |
| PostgreSQL alone, catching up 10 s of outage | clean | 36,000, and 51,000 in its best 4 s | untied: 4.3 s, 20 s | 255 ms | 13.5, 6, 0.2 | 116,000 |

**One such machine cannot hold the peak and the server.** Even the ward alone keeps 23 of its 32 cores busy, and beside the peak the callers wait for seconds. Whether a server on a machine of its own holds is [a question for several machines](tied-beside-lanes.md#on-separate-machines).

## What stands in the way

- **A row costs about 180 µs on PostgreSQL,** 125 in the server and 55 in the node, and they take turns. On MariaDB it is 350. Sixteen lanes that never waited would give 89,000 and 46,000, about what plain JDBC gets.
- **They reach 37% and 50% of that.** A batch waits for its slowest lane, then for the tied updates on one connection, and then for those that follow them. An ordered pass takes 0.3 to 0.5 ms for an update, and admissions go at 4,500 a second.
- **A short batch is too slow for the lag.** One of 2,000 takes 92 ms, and the peak brings that many in 80. So batches grow to 5,000 or so, even with the machine to themselves, and an update waits for up to two.
- **Once the order is late, it stays so.** Untied updates then go out of turn, and the order is left with the busiest entities' chains, at 85 µs an update instead of 30.

A design without these waits would keep each lane and the tied connection busy all the time, and let an entity's next update go as soon as its last is committed. That needs to know which updates are tied before it locks their rows, and a merger that has more than one batch under way.

## What failed

- **Segments** (`812db958`) ran the tied updates of one stretch of 4,800 beside the lanes of the next. By arithmetic that was to give 46,000. It gave nothing, and cost the server a sixth more. A round of 16 lanes takes about twice its rows' processor time, and segments have more rounds.
- **A wrong guess:** that MariaDB's lanes queue for the audit table's `AUTO_INCREMENT` lock, which a trigger might hold until its statement ends. Two sessions showed that it does not.
- Optimistic slices, a loop on the server and the other [options](lanes.md#the-options) were not tried again.

## What is left

- The first update that meets a locked row still waits a second, and its batch with it. A short first wait would starve a row for which the department always has a queue.
- `RETURNING` could replace the second read of a row on PostgreSQL, which is a tenth of the statements' time.
