# The replication engine: SOFAJRaft

## The problem

Every update needs two things from consensus: proof that the leader still leads, without trusting a
clock, and an append synced on a majority. We did not want to write consensus ourselves, so we ran
four Java libraries through the same speed and safety tests.

## Speed

The engine alone: confirm the leader, then append 700 bytes an update, at 40,000/s. Three processes
on one machine and one disk, with no clients or state. Ranges are over three or four runs.

| | one commit, ms | p99 ms, 1 group | p99 ms, 3 groups | CPU µs an update, 1 / 3 / 6 groups |
| --- | --- | --- | --- | --- |
| **SOFAJRaft 1.4.1 as shipped** | 0.8–1.0 | 5.9–8.3 | 7.6–9.4 | 85 / 210 / 370 |
| SOFAJRaft, tuned as below | 0.6–0.75 | 1.6–2.6 | 2.8–4.3 | 100 / 140 / 250 |
| MicroRaft 0.9, on Netty and our log | 0.34–0.39 | 1.4–2.3 | 2.0–3.3 | 38 / 46 / 50 |
| Apache Ratis 3.3.0 (busy machine) | 1.1–1.6 | 11–20 | | 61 / – / 262 |
| Aeron Cluster 1.47.4 (busy machine) | 1.2–3.9 | 6–116 | | 98 / – / 174 |
| the limit: one sync and one round trip | 0.21 | | | |

## Safety and fitness

| | SOFAJRaft | MicroRaft | Ratis | Aeron |
| --- | --- | --- | --- | --- |
| confirmations in 0.5 s with both followers frozen (must be 0) | 0 | 0 | **5,786–7,179** | has no read check |
| reads at a cut-off leader, after its successor committed | 13 of 13 refused | | **4 of 13 stale** | |
| commit p50 when only the leader's sync is 20 ms slow | 4.0 ms | 22.4 ms | 24.7 ms | 22.6 ms |
| a follower returns empty, under the same leader | repaired | **not in 6 s**, at its default snapshot interval | **not in 30 s** | |
| the log's last record is half written | drops it, and starts | | **does not start** | |
| failover after SIGKILL, at a 300 ms time-out | 400–693 ms | 341–402 ms | 521–770 ms | 776–815 ms |
| Java 25 | runs | | runs | **fails** |

Blank cells were not tested. With hand-made requests, a Ratis follower also acknowledged entries
that it had not stored, 3 times of 3.

## The decision

**SOFAJRaft, behind one small interface.** It has a true clock-free read check, proposals tied to a
term, repair of an emptied follower, and throttled snapshots made of files.

MicroRaft is the runner-up, and the fastest and cheapest by far. But at 40,000/s its p99 is about
that of tuned SOFAJRaft. It syncs on the Raft thread, so a slow disk stalls heartbeats, and it keeps
the log and snapshots on the heap, which does not suit many gigabytes of state.

SOFAJRaft's costs are thin maintenance (19 commits in 2025, against Ratis's 128), old dependencies
that we override, and a log that silently drops everything after a damaged record. The
[restart guard](restart-guard.md) covers that last one.

## What tuning bought

| one group, each step added to the last | p99 ms | highest rate with p99 ≤ 20 ms |
| --- | --- | --- |
| as shipped | 5.9–8.3 | 120,000–160,000/s |
| our own log of pre-zeroed segments | 2.8–4.8 | 160,000–240,000/s |
| four appends in flight | 2.3–3.2 | 320,000/s, the top step |
| appends handled on the network threads | 1.6–2.6 | 320,000–480,000/s |

With three groups, pacing rounds 1 ms apart cut CPU from about 250 to 140 µs an update. The
experiment's log had no recovery, so the plan is to start on the stock log and move later.

No clear gain came from ZGC, `O_DIRECT` or a log for each group. SOFAJRaft's own segment store was
slower than its default (p99 30 ms). Our first handlers on the network threads reordered requests
and hung a run. With four appends in flight, overload made updates fail, for a reason that we did
not find.

## Across machines

On 8-core machines 1 ms apart, SOFAJRaft as shipped held 40,000/s at p99 5.5–5.9 ms, though one
leader in one run gave 19 ms. An update takes four round trips, so about 4.2 ms is the floor there.

In a second set, one machine was 4 ms and 35 MB/s away:

| | p99 ms |
| --- | --- |
| three groups, as shipped | 14–17 |
| three groups, our log, paced | 10–13 |
| three groups, MicroRaft | 18–19 |
| **one** group | 10–330 |

So: spread the leaders, log only what changed, and bound what is in flight.

## Wrong guesses

- **That Ratis, the better-kept project, would be the safe choice.** Its linearizable read skips
  the majority once a commit index has been confirmed before.
- **That many small shards come cheap.** Cost follows rounds, not updates. 24 groups filled 12
  cores at 40,000/s (p99 63–77 ms), while one group carried 160,000/s on four.
- **That the best setting on loopback would be the best across machines.** One group won on
  loopback, and overloaded its leader's links elsewhere.
- **That `syncMeta=false`, the default, leaves votes unsynced.** The source and `strace` showed that
  `sync=true` covers them.

## Limits of the evidence

Runs lasted seconds, with an empty state machine and no snapshots. Ratis and Aeron were measured
while other jobs ran; SOFAJRaft gave p99 5.9–22 ms in those same conditions.

The code and raw output are in commit `f5bc3f7`, under `journal/spikes/engines` and
`journal/spikes/rejoin`.
