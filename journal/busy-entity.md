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

## What we kept

An entity's previews last twice as long after each turn in which a late commit came, and half as long after a quick one. If all callers are slow, lapses only waste their time.
We call that the doubling. [The fix of QE3](bugs/QE3-turns-for-callers-without-time.md) needs it.

## What we undid

Three more changes were in the project for an hour. Their code is at `5d4069eb`.

- **The passing.** After a rerun's turn, others could pass the next rerun for as long as that one had held them up, or three times that if its lease ran out.
- **The median.** A preview lapsed after eight times the shard's median preview, in place of the mean, which slow clients raise.
- **The sharing.** While a slow client waited to rerun, its new calls for that entity shared that grant.

The passing gained much in the model, but it narrowed the promises P23 and P24, and real processes did not confirm the gain.
An independent check then showed that it starved healthy callers ([TS1](bugs/TS1-dead-holder-starves-reruns.md), [TS2](bugs/TS2-lock-first-call-is-passed.md)). So waiters are served in order of arrival again, and we measured the other parts without it.

| the healthy callers' p50 and p99, ms | 01e388de | all four | **the doubling alone, as now** | with the median | with the sharing | with both |
| --- | --- | --- | --- | --- | --- | --- |
| one client answers after 0.5 to 5 s | 108 and 2,131 | 107 and 2,154 | 112 and 2,127 | 109 and 2,130 | 111 and 2,149 | |
| a tenth answer after 0.5 to 5 s | 13,924 and 26,876 | 594 and 2,145 | 13,125 and 24,765 | 13,592 and 24,479 | 14,458 and 26,271 | |
| a tenth never answer | 93 and 190 | 93 and 180 | 93 and 190 | | 93 and 190 | |
| a tenth answer after 30 to 300 ms | 8,359 and 14,893 | 2,993 and 4,782 | 8,099 and 15,111 | 8,300 and 15,944 | 6,460 and 10,412 | 6,223 and 9,668 |
| a tenth answer after 0 to 80 ms, at 70 a second | 116 and 398 | 240 and 864 | 119 and 427 | 369 and 1,250 | 114 and 414 | 336 and 936 |
| a third answer after 0 to 150 ms, with commits of 10 ms | 8,136 and 12,932 | 8,600 and 13,466 | 8,836 and 14,083 | 9,947 and 17,637 | 8,836 and 14,083 | 8,158 and 12,944 |

Empty cells were not run, and the others had the first margin of [TS4](bugs/TS4-steady-line-loses-calls.md). For slow functions we rebuilt the scenes, so they are compared with today's code without the doubling, and not with 01e388de.

| slow functions: p50 and p99, ms | without the doubling | **with it, as now** | with the median too |
| --- | --- | --- | --- |
| 9 of 30 calls a second take 60 ms, with commits of 2 ms: the others | 2,072 and 5,460 | 63 and 664 | 1,203 and 2,191 |
| 5 calls a second take 100 ms | 1,832 and 5,038 | 140 and 613 | |
| 20 such calls a second: saved a second, of 9.4 at most | 3.6 | 9.4 | 9.4 |
| on three clients, 2 of 52 calls take 50 to 400 ms: the others | 52 and 662 | 52 and 662 | |
| 45 quick calls a second, commits of 50 ms, and 2 that take 30 to 300 ms: the quick ones | 359 and 1,692 | 377 and 1,713 | |
| the same with 3 | 3,408 and 9,393 | 3,464 and 9,347 | 3,735 and 9,289 |
| the same with 4 | 4,449 and 14,715 | 4,434 and 14,476 | |

- The doubling is a clear gain for slow functions. It costs up to 9% where clients are slow.
- The median is a loss without the passing. Where a third of the clients are slow, 522 of their 3,044 calls failed with it, and none without.
- The sharing gains a fifth to a third in one row, and nothing clear in the others. It could also carry a client's new call past an older one that waited for a preview. We measured it with a guard against that, and left it out.

## On real processes

`./fencepost bench workloads/busy-entity.json` ran once before the four changes and once with all of them, with three nodes, the relays and the load on two cores. The host took nothing, and both verdicts were clean.

| p50 and p99, ms | before | after |
| --- | --- | --- |
| 44 quick calls a second | 1,198 and 3,951 | 1,023 and 4,526 |
| 2 slow ones | 2,423 and 7,266 | 4,301 and 10,953 |
| other entities | 79 and 220 | 81 and 239 |

**This did not confirm the gain.** The quick callers waited about as long, and the slow ones longer. Other entities took 80 ms around a commit of about 50, so the round trips alone probably took over half of the entity's time, which is all that the quick callers are sure of.
That is a guess, since we did not measure the trip. Today's code has not had that run.

## What we tried and left

These trials had the passing.

- **Passing for twice as long** gave the healthy callers 389 and 2,583 ms where a tenth answer after 30 to 300 ms, but 12% of the slow clients' calls then failed. We chose the share at which none does.
- **Passing for the whole time, although the others had caught up,** left the entity idle beside waiting reruns. A run on real processes showed it, by two slow calls that timed out. In the model, 14 of 266 failed.
- **No passing once half of a rerun's wait is gone** saved some of them, but brought the quick callers' p99 back to 16 s at 4 slow calls a second.
- **Doubling for every late commit.** Ten of them arrive during one lost lease, and the next starved client then kept its preview for 2 s. The healthy p99 was 11.9 s.
- **No lapse before one and a half commits.** It gave 161 and 621 ms where a tenth answer after 0 to 80 ms, but 3,775 and 5,629 for 30 to 300 ms, and a p99 of 500 beside clients that never answer.
- **A second preview in place of the grant** would spare the rerun its wait for commits. We did not build it, since a second run is promised a real grant (P66).

## What stands in the way

- A caller that needs 2 s between reading and writing holds everybody up for 2 s, or is never served. So beside a starved client, p99 is one lease, and the leases of many such clients add up.
- Each plain lock costs the entity a commit or two. Ten a second fill it at commits of 50 ms.
- Above one update for each mean round trip, only a shorter trip or patches help. The client's pacing is not on that trip, since it holds back new work and never a commit.
