# Round trips

## The problem

An update needs four round trips and a sync. On links of 1 to 1.4 ms that is 5 to 6 ms, yet on separate machines the median was
21 ms at the peak and 9 ms with next to no load. An older commit had shown 11.5 ms. We suspected a regression, or waits of our own.

**It was mostly neither: a loaded round trip takes three times an idle one.** One change was kept, which shortens a lock's hand-over
by about a tenth. The target is still missed.

All figures are from one set of six virtual machines of 8 cores: three nodes, and three for the load and the databases. An idle
round trip took 0.8 to 1.3 ms and a sync 0.2 to 0.3. The links are tunnels that use the machines' cores, and other tenants took
up to 1.9 cores of a machine.

## No regression

`peak-short.json`, in turn, in ms.

| | p50 | p99 |
| --- | --- | --- |
| `f9d7c31` | 11.6, 11.9 | 41, 46 |
| `79c9f29`, the older commit | 15.2, 12.5 | 109, 73 |

## Where an update's time goes

A throwaway instrumented copy of `f9d7c31`, on the traffic of `peak-short.json`. Medians in ms; a range is over the three nodes.
The bare round trip is a refused connection from one node to the next, every 25 ms, which passes through no code of ours.

| | 2,000 a second | 40,000 a second | p99 at 40,000 |
| --- | --- | --- | --- |
| **the whole update** | **5.0** | **13.2** | **41** |
| the lock, as the client sees it | 2.5 | 6.3 | 20 |
| … within the node | 1.0–1.7 | 3.1–5.0 | 8–60 |
| … … waiting for a round to begin | 0.0 | 0.4 | 2.6–4.5 |
| … … the confirmation | 0.9–1.4 | 2.1–3.0 | 4.6–7.8 |
| the commit, as the client sees it | 2.7 | 7.3 | 20 |
| … within the node | 1.4–2.1 | 3.9–6.0 | 9–17 |
| … … waiting for an entry to leave | 0.0 | 0.2 | 2.5–4.7 |
| … … from there to its replay | 1.2–1.9 | 3.0–4.2 | 6–11 |
| … … … of which in the follower, with its sync | 0.2–0.5 | 0.3–0.4 | 1.6–4.0 |
| each wait for the shard's thread | 0.0–0.1 | 0.0–0.1 | 1.5–4.2 |
| **a bare round trip** | | **2.5–3.0** | p95 4.9–7.1 |

So at both rates the median is four round trips, a sync, and at most 2 to 3 ms of ours. Rounds already overlap, the leader syncs while it
replicates, confirmations have their own connection, and no socket waits for Nagle. At the peak a node sends 37,000 packets and 49 MB
a second. Of those packets, 27,000 are the two answers that each update needs: 600 clients leave little to gather.

**"Idle" depends on how it is asked.** The same quiet link took 0.9 ms when asked back to back, and 1.5 to 2.3 ms when asked every 25 ms,
presumably because the machines had gone to sleep. Four of those would explain the 9 ms with next to no load.

## What was tried

Our first comparisons, one run for each variant, showed only the neighbours: the bare round trip went from 3.0 to 5.3 ms and back between runs.
So the instrumented copy changed its variant every 600 ms, in a shuffled order and on all machines at once, and the clients kept a histogram for
each, leaving out the first 120 ms. Compare within a column only. Each cell is one load machine's **median update / median commit**, in ms.
The commit is also what one hand-over of a busy lock takes. Rows with another spacing, or with entries that confirm, allowed 8 confirmations out. A variant had 4 to 13 s, too little for a p99.

| | 40,000 a second | again | a third time | 24,000 a second |
| --- | --- | --- | --- | --- |
| as it was: rounds 0.5 ms apart; 2 confirmations and 4 entries out | 11.8 / 6.2 | 13.1 / 6.9 | 14.3 / 7.5 | 9.0 / 4.6 |
| more overlap: 8 and 16 out | 12.7 / 6.7 | | | 9.3 / 4.9 |
| and 0.25 ms apart | | | | 10.1 / 5.2 |
| less overlap: 1 and 2 out | | 13.9 / 7.7 | | |
| 1 ms apart | 11.6 / 6.2 | | | 8.7 / 4.6 |
| only the quicker follower is asked to confirm, with 8 and 16 out | 12.8 / 6.6 | | | |
| the next entry is the confirmation | 11.9 / 5.8 | | | 8.7 / 4.2 |
| **and 1 ms apart** | **11.5 / 5.6** | **13.3 / 6.4** | | **8.3 / 4.0** |
| and 2.5 ms apart | | 14.3 / 6.9 | | |
| deliveries leave once 150 (or 100) have gathered | 11.9 / 6.3 | | 15.2 / 7.9 | 9.2 / 4.8 |
| the shard's thread spins 0.3 (or 0.2) ms before it sleeps | 12.4 / 6.6 | | | 9.0 / 4.6 |
| requests do not wake it if it is due within 0.5 ms | | 13.0 / 6.7 | | |
| compiler, cleaner and deliveries at a lower priority | 11.9 / 6.2 | | | |
| no syncs at all, to see their share | | 11.5 / 5.8 | | |

**The wrong guess was that rounds should overlap more.** That halves the wait for a round, and loses more than it gains, since every
added packet slows all the others. Early deliveries are in `8061d8e`, and were removed in `60af6ff`.

## The decision

**A round of confirmation goes with the next log entry,** if one is being gathered. The entry is proposed after the grant was decided, and
cannot be committed if a later reign had begun by then, so it proves what a round of its own would. A waiter's predecessor already counted in this way.
A node sends 34,000 packets a second where it sent 37,000. Rounds are spaced by a third of the time that one takes, from 0.5 to 1.5 ms, so an idle shard loses nothing.
Spaced so, in a noisy run, the two medians went from 18.2 / 9.6 ms to 17.0 / 8.1.

The price is that such a grant or read waits for a sync. On one machine a commit takes eight times a confirmation, and there this would be a loss. So an
entry serves only while a commit takes at most twice a round of its own, and none has been out for 10 ms. If the disks stall, those who are already with an entry wait
for it, and later ones do not. It was not timed on one machine. `RoundsTest` has these cases, and the simulator catches the mutant `confirmed-by-uncommitted-entry`.

[Whole runs](earlier-figures.md#the-targets) differ by more than this gains: of four pairs it won two. Their medians follow the bare round trip,
which was about 2 ms in the best runs and 4 to 5 in the worst. The first of those runs, and the first two rate searches, did not yet compare a commit's time with a confirmation's.

## What is left in the tail

- **The busiest entity.** It gets 190 updates a second, and a hand-over takes 6 ms, so it is always behind. That is half of the slowest 1%.
- **The collector.** A node allocates about 600 MB a second, and collects for a twentieth of the time. In those 50 ms windows a commit took 1.3 to 1.7 times as
  long, and they were a third of the 25 worst on two nodes. Without Shenandoah's pacing it was 1.3 to 1.6 times. No one place allocates more than 6%.
- **Snapshots** made it up to 1.2 times as long.
- **The links.** The other bad windows had slow round trips, often on all machines at once.

Not built: sending the grant through a follower, which checks its term and passes it on. That would save one of an update's eight one-way trips.
A network of real wires was not available, and it is the measurement that would say most.
