# A busy entity among slow callers

## The problem

On separate machines the slowest locks took 10 to 30 s, and the busiest entities failed. We guessed that an entity's rate hangs on a commit's wait.

`BusyEntityTest` joins the real Java client to a real shard in simulated time. It has 600 clients with round trips of 2 to 10 ms, 100 updates a second to one entity, and commits of 50 ms.
A starved client hears every answer late. Unless a section says otherwise, the figures come from that model, with one seed and 90 s of traffic each.

## What limits the rate

**The guess was wrong for callers that work ahead.** With commits of 50 and 300 ms, p99 was 131 and 621 ms, and the rate was the same. An entity's time goes to these, one after the other.

| a turn | holds the entity for |
| --- | --- |
| a preview | one round trip to its client |
| a grant | one or two commits, since its record must be durable, and then the round trip |
| a preview that lapses | 40 ms at the least, and then a grant for its rerun, with all of the slow caller's time |

Once these add up to more than a second a second, the queue grows until each client's turn carries several calls. With 600 clients that takes seconds.
Each function must see the result of the one before, so nothing lets two clients work at once. **The mean round trip is therefore the bound,** which is 167 turns a second here.

| updates a second, with no slow client | 100 | 130 | 160 | 200 | 400 |
| --- | --- | --- | --- | --- | --- |
| p50 and p99, ms | 92 and 131 | 98 and 156 | 126 and 250 | 694 and 946 | 1,859 and 2,377 |

Slow callers took far more than their share of that time, for three reasons.

1. A preview lapsed after eight times the shard's *mean* preview. A tenth of slow clients raised that mean until their own previews no longer lapsed.
2. Reruns stood in line with everybody else, and each held the entity for up to a lease.
3. A starved client asked for a new preview with each call, although its last had just lapsed.

## What we changed

- A preview lapses after eight times the *median*.
- A rerun says so in its request. After one has had its turn, others may pass the next for as long as it held them up, or three times that if its lease ran out. It overtakes nobody. After a turn that was used, the passing also ends once the others have caught up.
- While a client waits to rerun a function that was quick, its new calls for that entity share that grant.
- An entity's previews last twice as long after each turn in which a late commit came, and half as long after a quick one. If all callers are slow, lapses only waste their time.

| the healthy callers' p50 and p99, ms | before | after | the starved callers |
| --- | --- | --- | --- |
| one client answers after 0.5 to 5 s | 108 and 2,131 | 107 and 2,154 | They fail, since their leases run out |
| one never answers | 92 and 133 | the same | |
| a tenth answer after 0.5 to 5 s | 13,924 and 26,876 | **594 and 2,145** | They fail, as before |
| a tenth never answer | 93 and 190 | 93 and 180 | |
| a tenth answer after 30 to 300 ms | 8,359 and 14,893 | **2,993 and 4,782** | Their p50 fell from 14 to 12 s, and none failed |
| a tenth answer after 0 to 80 ms, at 70 a second | 116 and 398 | *240 and 864* | Their p50 rose from 193 to 409 ms |
| a third answer after 0 to 150 ms, with commits of 10 ms | 8,136 and 12,932 | 8,600 and 13,466 | Their p50 rose from 8 to 12 s |
| 3% of all answers are 40 to 120 ms late | 307 and 975 | 311 and 1,155 | |
| 2 of the 100 calls lock first | 104 and 295 | the same | |
| 10 of them do | 5,385 and 9,384 | the same | |

| slow functions, with commits of 2 ms | before | after |
| --- | --- | --- |
| 9 of 30 calls a second take 60 ms: the others' p50 and p99, ms | 3,267 and 11,115 | 1,611 and 3,702 |
| 5 calls a second take 100 ms: p50 and p99, ms | 368 and 2,093 | 272 and 917 |
| 20 such calls a second: saved a second, of 9.4 at most | 2.5 | 9.4, with [the fix of QE3](bugs/QE3-turns-for-callers-without-time.md) |
| on three clients, 2 of 52 calls take 50 to 400 ms: the others' p99, and their own, ms | 662 and 1,809 | 384 and *3,258* |

| 45 quick calls a second, commits of 50 ms, and so many that take 30 to 300 ms | the quick ones' p50 and p99 before, ms | after | slow ones that failed before | after |
| --- | --- | --- | --- | --- |
| 2 | 309 and 1,094 | 192 and 494 | none | none |
| 3, which fills the entity | 1,183 and 4,660 | 271 and 975 | none | *2 of 266* |
| 4 | 5,298 and 20,477 | 342 and 1,303 | 18 of 375 | *85* |

The cost is in italics. Callers that are only a little slow now lapse where the mean had spared them, and reruns wait longer. On an entity that is overloaded, they are now the ones that fail.

## What each part gains

These rows are from a draft that had the first three changes, where a tenth of the clients answer after 30 to 300 ms.

| | the healthy callers' p50 and p99, ms |
| --- | --- |
| all three | 2,487 and 4,819 |
| with the mean | 6,926 and 10,951 |
| with reruns in order of arrival | 6,553 and 9,839 |
| with a preview for each call | 5,449 and 7,796 |

## On real processes

`./fencepost bench workloads/busy-entity.json` ran once on each version, with three nodes, the relays and the load on two cores. The host took nothing, and both verdicts were clean.

| p50 and p99, ms | before | after |
| --- | --- | --- |
| 44 quick calls a second | 1,198 and 3,951 | 1,023 and 4,526 |
| 2 slow ones | 2,423 and 7,266 | 4,301 and 10,953 |
| other entities | 79 and 220 | 81 and 239 |

**This did not confirm the gain.** The quick callers waited about as long, and the slow ones longer. Other entities took 80 ms around a commit of about 50, so the round trips alone probably took over half of the entity's time, which is all that the quick callers are sure of.
That is a guess, since we did not measure the trip. The run should be repeated on a machine with cores to spare.

## What we tried and left

- **Passing for twice as long** gave the healthy callers 389 and 2,583 ms in that case, but 12% of the slow clients' calls then failed. We chose the share at which none does.
- **Passing for the whole time, although the others had caught up,** left the entity idle beside waiting reruns. A run on real processes showed it, by two slow calls that timed out. In the model, 14 of those 266 failed.
- **No passing once half of a rerun's wait is gone** saved some of them, but brought the quick callers' p99 back to 16 s at 4 slow calls a second.
- **Doubling for every late commit.** Ten of them arrive during one lost lease, and the next starved client then kept its preview for 2 s. The healthy p99 was 11.9 s.
- **No lapse before one and a half commits.** It gave 161 and 621 ms where the cost is in italics, but 3,775 and 5,629 for 30 to 300 ms, and a p99 of 500 beside clients that never answer.
- **A second preview in place of the grant** would spare the rerun its wait for commits. We did not build it, since a second run is promised a real grant (P66).

## What stands in the way

- A caller that needs 2 s between reading and writing holds everybody up for 2 s, or is never served. So beside a starved client, p99 is one lease.
- Each plain lock costs the entity a commit or two. Ten a second fill it at commits of 50 ms.
- Above one update for each mean round trip, only a shorter trip or patches help. The client's pacing is not on that trip, since it holds back new work and never a commit.
