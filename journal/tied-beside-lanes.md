# Tied updates beside the lanes

## The problem

[A ward's batch](ward-at-the-peak.md#what-stands-in-the-way) ran in up to three stages: the lanes, then the tied updates on one connection, and then the updates that follow those. Only a lane could tell what is tied, and only once it had locked the rows.
So all connections but one stood idle for about two fifths of each batch, and a short batch paid for two transactions in a row.

## What was chosen

- **The fence is read first, without locks** (`Foresight`). It has a hash of each column beside the token, so that takes one query of an index, and none of the catalogue. An entity is untied if all its parts in the batch have the tying fields of that digest.
  This cannot go stale. A rival courier applies only the same parts, and a row that someone else has changed is never overwritten. Decisions, repairs and first writes can replace a row that is not as noted, so they count as tied.
- **The other entities go to the ordered pass at once,** beside the lanes. That pass stops, as a lane does, if the keys prove to have changed. What a lane cannot judge, such as a lock or a changed row, gets a second pass at the end.
- **The old way remains** for a batch of over 4,000 updates, when the fence says nothing about more than one update in 16, when the batch has a locked or failing update, and for ten seconds after any wait for a lock has run out.
- **A row that a tied update refers to stays out of the lanes.** MariaDB's check of a foreign key waits for whoever holds the parent's row.
- **Lanes are cut by cost.** A busy entity's fifth and later updates count four times, since each has a round to itself.
- **An admission goes straight to the pass** where any new row is tied. It used to be locked in a lane first, for nothing.

| option | why not |
| --- | --- |
| Read the rows' tying columns, and not the fence | Each connection would first have to ask the catalogue for their types, and it does not work for a department's own statements |
| Remember each entity's last fields in the node | It spares the reading only if every entity of a batch is remembered, and a hospital has millions |
| Let each lane begin as soon as its own stretch is read | That was the first version. It could not keep a mother out of another stretch's lane, or even the lanes out afterwards |
| Send the pass's long pipeline in pieces of 500 updates | A pipeline of 0.8 s is [doubted](hidden-time-outs.md) and run again, which may explain some passes of 3 to 5 s on separate machines. One trial showed no such repeats with or without it, so it was left out |

## What it gains

`lab/speed/ward-alone` ran `84d5233c` and the result in turn, three times each, with 50,000 patients and 18 connections. Each server and its client had half of a virtual machine of 32 cores. **Batches of any length ran beside the lanes then.**

| rows a second | before | after |
| --- | --- | --- |
| PostgreSQL, batches of 2,000 | 19,000, 19,600, 19,400 | 22,300, 24,000, **8,200** |
| of 16,000 | 31,400, 33,600, 31,900 | 35,400, **23,400, 10,600** |
| MariaDB, batches of 2,000 | 16,400, 16,000, 15,900 | 21,700, 21,000, 22,000 |
| of 16,000 | 23,700, 23,700, 22,100 | 21,300, 22,000, 22,400 |
| admissions on PostgreSQL | 5,000, 5,800, 5,300 | 5,600, 5,600, 5,700 |
| on MariaDB | 4,300, 4,800, 4,400 | 4,900, 5,000, 5,100 |

A short batch takes 82 to 91 ms, where it took 99 to 123. Of those, the reading takes about 10, and the pass now ends before the slowest lane. The cut by cost, and some cheaper hashing, were not timed singly.

**Long batches lost, so the limit of 4,000 was added afterwards.** `64f7b41e` has it, and ran in turn with `84d5233c` on PostgreSQL, three times each, with the whole of a quiet machine. Each run had two turns of 4 s for each short size, and none stalled.

| rows a second | before | with the limit |
| --- | --- | --- |
| batches of 2,000 | 18,700 to 20,900 | 23,900 to 29,600 |
| of 3,900 | 24,400 to 26,300 | 31,500 to 36,700 |
| of 16,000 | 35,100, 33,100, 30,100 | 32,500, 35,300, 32,800 |

These were the long batches' troubles:

- The pass of a long batch has 850 updates in place of about 400, since it takes a busy entity's earlier ones too. It ends last, on MariaDB by 200 ms.
- Two of PostgreSQL's three runs stalled in the long batches. In the last, a wait for a lock ran out, and the ten slow seconds after that took in its short batches too. That is the 8,200.
  The probable cause is a deadlock. A row's second update in a transaction checks its foreign key again, so a lane can hold one mother whom the pass must move, and wait for another whom it has moved. That was not confirmed.
  Short batches have far fewer such pairs, and none was seen to stall by itself. They still could. Keeping those babies out of the lanes would be the cure.

The first version did not keep mothers out of the lanes. In an earlier turn on a noisier host, it gave MariaDB's long batches 20,000, 14,600 and 16,400 against 23,300, 23,200 and 18,200. PostgreSQL's got 40,500, 31,700 and 23,900 against 32,500, 30,900 and 25,200.

## Undeclared code on MariaDB

The loss of a quarter was indeed the read before each event. It guards against an event that undoes what a `BEFORE` trigger did to a value, since no other trigger can change its own table there.
A transaction with 16 such events or more now asks whether the table has one. It holds the table by then, so the answer cannot change.

In the same runs, with 3,000 patients, it went from 1,700, 1,700 and 1,500 rows a second to 2,300, 2,100 and 2,400. That is the rate from before the loss, and was not compared with `c5c8a0c9`.

## On separate machines

The question was written before the run. [One machine of 32 cores](ward-at-the-peak.md#with-a-cluster) cannot hold the peak and the server. Does `peak-ward.json` hold, with a lag p99 of 250 ms, when PostgreSQL has a machine of its own?

**On virtual machines of 8 cores it does not.** There were three for the nodes, three for the load and the stand-ins, and one for the server. Round trips took 2 to 6 ms, and the hosts took up to 2.8 cores of a machine.
Each row is one run, from before the limit of 4,000. "Alone" is 25,000 updates a second to 100,000 patients, and no other database. Plain JDBC on the server's machine reached 59,000 to 62,000 rows a second.

| run | verdict | rows a second | lag p50, p99 | callers' p99 |
| --- | --- | --- | --- | --- |
| `peak-ward.json` | 981 of a million calls failed, and nothing else | 23,800 | 1.4 s, 7.0 s | 9.6 s |
| alone | clean | 26,600, since it was catching up on its cold start | 0.48 s, 7.1 s | 211 ms |
| alone, rising from 8,000 a second to 25,000 in two steps | clean | 17,800 on average | 0.74 s, 9.5 s | 149 to 175 ms |
| alone, with the fast lane switched off | clean | 22,400 | 6.9 s, 7.8 s | 361 ms |

- **The merger's node is the limit, and not the server.** Without the fast lane, batches of 16,000 took 600 to 730 ms. That node's lanes ran for 1.6 cores and waited for 3.1 more, while the server had 3.7 idle.
- **The fast lane helps there,** because all three nodes then do the work. We had guessed that it was what kept the order late. With it, the order is left with the busiest entities, and its pass takes 700 to 1,000 ms of each batch.
- **Three such nodes barely carry the peak itself.** Beside it the merger's node had 0.8 cores idle, and callers waited for seconds.
- The catch-up was not run, since these machines have no room above the arriving rate.

The first run was void. Each load machine gave out the same unused beds, so the history was invalid, and the pass spent its time on conflicts. Each now has beds of its own.

## What is left

- Lanes that run on the nodes that lend the updates would spread the 55 µs of a row over all of them, and spare sending the updates to the merger. Only the tied ones need to meet.
- One batch is still under way at a time, and it ends with its slowest lane.
- An untied live update still waits for its own entity's backlog, so [its lag in a catch-up](merger-rounds.md#live-updates-beside-a-backlog) falls only as the rate rises. A backlog of 30 million has not been measured.
