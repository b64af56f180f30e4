# A backlog of 30 million

## The problem

Twenty minutes without `records` queue 30 million updates over 9 million patients: 9 GB, so on disk. When the
database returns, most patients have something queued. In a single line every fresh update then waits for all of
it, and for minutes the database is as stale as if it were still down.

## Two designs, both built

Both keep young entries in memory and move those that stay unconfirmed for 2 s to RocksDB. The leader decides that
move and logs it, so it always knows where an entry will be when its confirmation is replayed, and followers can
trim without reading.

- **A single line** (commit `3ab7356`, removed in `31d103a`): the key is the entry's position.
- **By entity:** the key is the entity and the token. A fresh update pulls its own predecessors forward, and a paced
  sweep takes the rest in key order.

`./fencepost bench workloads/outage-short.json` (1.5 million queued), each design once on each of three sets of
separate 8-core machines, about 1 ms apart. All verdicts were clean. Catch-up includes the 2 to 4 s that the store
needs to start.

| | single line | by entity |
| --- | --- | --- |
| catch-up, s | 34.9, 12.8, 19.7 | 17.6, 13.7, 11.3 |
| a fresh update is in the database after, p50 ms | 8,180, 4,547, 3,287 | **152, 125, 121** |
| the same, p99 ms | 29,524, 10,797, 15,090 | 12,345, 6,124, 3,858 |
| updates' p99 before, ms | 51, 44, 40 | 58, 49, 40 |
| during the outage | **83, 37, 66** | 80, 113, 182 |
| during catch-up | **125, 53, 108** | 232, 454, 165 |
| node CPU for an update, µs | 218, 212, 212 | 224, not noted, 224 |

**By entity stays.** A returning database is current again for the patients who are being treated, 25 to 50 times
sooner, and the whole drains no slower. It can also do what the line cannot: park one patient's chain and find it again, and
tell one of our own tokens from a stranger's.

It has a price, which we had not expected to see: live updates' p99 is about twice the line's during outage and
catch-up. Inserting and deleting at random places in a memtable misses the cache at every step, on the shard's thread
of all three replicas, where the line only appends. A profile taken while queues spilled had 37% of those threads in
exactly that. Taking those writes off the shard's thread is the next thing to try.

## The real twenty minutes

`outage.json` on commit `c00ec1f`, once. Nine million records and the backlog did not fit the 24 GB disks of three nodes, so
it ran on **six** nodes of 8 cores, with load and databases on four more, 0.9 to 1.2 ms apart. The verdict was clean, over 75 million updates.

| | target | measured |
| --- | --- | --- |
| queued | | 29,994,402 |
| drained while the peak went on | 300 s | 119 s |
| live p99 before | | 15.4 ms |
| during the outage | 1.5 times that | **29.0 ms** |
| during catch-up | 1.5 times that | **46.1 ms** |
| the other 27 databases' lag p99 | 250 ms | 105 ms |
| a fresh update is in the database, median | 1 s | 124 ms |
| the same, p99 | a third of the catch-up | **84.5 s**, which is 71% |
| disk, over the backlog's own bytes | 1.5 times | 1.09, receipts included (one node, at 25.8 million) |
| heap | no larger | the least seen on one node was 517 MB in the outage and 671 MB after it |

Bold is a miss. We did not find out which updates make up that fresh p99. The likeliest are those of the busiest patients, who have
up to 75,000 predecessors each, and those that were shelved while the courier was busy with them.

## On one 32-core machine

The short outage beside everything else on one saturated machine (one run, clean): catch-up in 24.9 s, fresh updates
after 1,586 ms at the median and 20.4 s at p99, and live p99 of 63 ms before, 250 during the outage and 6,201 during
catch-up. The other databases' lag p99 was 113 ms. Only that last figure meets its target. The guaranteed minimum rate
takes processor time that this machine does not have; `min_catch_up_rate` trades one for the other.

## What failed

- **Catch-up starved itself.** The first version by entity drained nothing for 25 s, and then 180,000 a second as soon as
  the load stopped. Any shelving during a read made every chain in that read look unfinished, and what fresh updates
  pulled forward was charged to the sweep's pace. The courier filled with such chains, took up no fresh updates, these were
  shelved, and that kept it going. Now only an entity that was itself shelved is read again, and fresh updates come on
  top of the pace. The minimum went from 10,000 to 20,000 a shard in the same change. Catch-up fell from 38.9 s to
  11.3, and the fresh median from 10.5 s to 0.12. No simulated seed had shown it, since it only cost time.
- **A fixed idea of slow.** The pace fell whenever commits took over 5 ms, which on these machines they nearly do when
  all is well. It now compares them with what was usual before the catch-up.
- **The store throttled its own recovery.** It limits background writes by its recent load, so after a start it flushed at
  8 MB/s and took 10 s to return, and a stall looked like no load and prolonged itself. We had suspected the courier.
- **The fresh p99 is still a good part of the catch-up.** Updates acknowledged while the store is starting are shelved
  after 2 s like any other, and wait for the sweep unless their patient is updated again.
