# What the slow tenths of a second meet

## The problem

The p99 of `peak-short.json` was 8 to 36 ms in quiet runs, and a long run on one disk had 273. We [suspected](one-copy.md#whole-runs-in-turn) the collector's pauses and the disk's throttle, but had recorded neither.

## The method

`lab/speed/stalls` takes the arguments of `bench`. It records the nodes' pauses, every sync of their logs, and what other threads send to the disk, and lays them beside the report's windows of 0.1 s.
A pause or a sync counts from 4 ms, and a window is slow if its p99 is over 10 ms. The switches and the driver of the trials are in `13645da3`.

Each row below is **one run** with `--heap 4g` on a virtual machine of 32 cores, in the order given. All verdicts were clean. A dagger marks a run that lost over half a core to its host.

## The first machine: it is the pauses

| collector | stand-ins | p50, p99 and p99.9, ms | pauses; the usual one, ms | slow windows that met a pause; only a sync; neither | µs an update |
| --- | --- | --- | --- | --- | --- |
| G1, as it was† | disk | 16.5, 1,656, 4,215 | 39; 25 | 46; 196; 1 | 303 |
| G1, four pinned threads† | memory | 13.0, 167, 1,363 | 33; 18 | 42; 145; 1 | 269 |
| G1, as it was, with 0.48 cores stolen | memory | 2.3, 21.6, 51.6 | 35; 15.6 | 40; 13; 1 | 295 |
| Shenandoah | memory | 2.4, **6.0**, 9.6 | 21; 1.6 | 4; 3; 0 | 311 |
| G1, four pinned threads, memtables of 1 MB | memory | 2.3, **8.3**, 20.4 | 35; 13.1 | 42; 4; 0 | 296 |
| the same | disk | 2.5, **8.9**, 20.8 | 36; 13.4 | 36; 3; 0 | 288 |
| Shenandoah | disk | 2.9, **7.6**, 13.7 | 25; 1.7 | 3; 11; 0 | 313 |

**With G1 on a quiet host, nine of ten slow windows met a pause.** Windows that met nothing had a p99 of 4.2 to 4.9 ms. This machine's disk did not throttle in those five runs.
Three nodes paused 1.4 times a second, and each pause delayed a third of the updates for about 16 ms. That is 0.75% of them (calculated), so any other disturbance moved p99 into the pauses.

## The second machine: it is the disk

These runs all have a young space of 55% of the heap, the log's index in arrays, and memtables that an idle writer takes at 1,024 keys.

| the collector's threads | stand-ins | p99, ms | pauses; the usual one, ms | slow syncs in each tenth of the run |
| --- | --- | --- | --- | --- |
| eight, four of them pinned, and a full collection for a histogram† | disk | 4,538 | 19; 13.4 | 106, 79, 57, 65, 41, 28, 388, 73, 113, 365 |
| six† | disk | 241 | 21; 14.6 | 14, 3, 10, 10, 15, 11, **536, 429, 573, 681** |
| twelve† | disk | 31 | 21; 12.4 | 13, 13, 12, 14, 22, 23, **358, 612, 609, 610** |
| eight, four of them pinned | disk | 158 | 21; 11.3 | 6, 11, 12, **163, 329, 540, 389, 469, 727, 742** |
| the same, in [the long run](one-copy.md#the-long-run-on-one-disk-is-not-cured) of 140 s | memory | **19.1** | 126; 10.6 | 152, 152, 149, **1,722, 571**, 190, **2,045**, 215, **2,933**, 109 |

**The throttle is now shown.** After 22 to 30 s of unchanged traffic, slow syncs rose from 5 a second to about 200, and stayed there. The fourth run lost only 0.05 cores, and 135 of its 159 slow windows met a slow sync and no pause.
Until then the median window had a p99 of 5 ms. No one writer is to blame: slow syncs met the zeros, the cleaner and the kept updates each about twice as often as other syncs did.

| MB a second, from three nodes | records | their cleaner | zeros | kept updates | the stand-ins, with the nodes' small tables |
| --- | --- | --- | --- | --- | --- |
| the short run | 99 | 33 | 89 | 8 | 89 |
| the long run | 111 | 74 | 101 | 8 | in memory |

The logs come on top. With the stand-ins off the disk, the long run's p99 was 19 ms, where an earlier one on another machine had 273. It still had three spells, and its other stretches had a p99 of 5 to 6 in the median window.

## What was kept

| change | what it gained by itself | kept |
| --- | --- | --- |
| A young space of 55% of the heap, not 33% | 21 pauses in 25 s instead of 35 | yes |
| Eight threads, with one on each reserved core, since those are idle in a pause | 11.3 ms against 14.6 with six and 12.4 with twelve, which were not pinned and ran on a busier host | yes |
| The log's index in arrays | Two objects fewer for each entry. It was not timed by itself | yes |
| Small memtables | 16 MB survived a pause instead of 26, which is about 2 ms. But busy entities merge less, for about a tenth more bytes of records (calculated) | no: the disk is the worse cause |
| Shenandoah | 1.3 and 2.3 ms of p99 against G1's best there, and half its p99.9, for 15 to 25 µs more | no: [G1 leaves more room](collector.md#g1-after-all), and the faults were not run again |

More threads cannot bring a pause much below 10 ms. With twelve, copying took 2.6 ms of the 12.4. What survives is mostly the updates that wait for their databases.

## The result, on a third machine

These are runs of `da135650`, which has what was kept. That disk did not throttle. Neither the earlier code nor the prototype ran beside them.

| stand-ins | cores stolen | p50, p99 and p99.9, ms | pauses; the usual one, ms | slow windows that met a pause; only a sync; neither | µs an update |
| --- | --- | --- | --- | --- | --- |
| disk | 0.07 | 2.4, **8.3**, 22.8 | 22; 11.0 | 23; 7; 6 | 308 |
| memory | 0.29 | 2.3, **7.1**, 18.0 | 22; 11.4 | 24; 4; 0 | 293 |
| disk† | 0.66 | 2.8, **8.2**, 17.8 | 21; 12.2 | 21; 6; 3 | 287 |

With the usual memtables, records and their cleaner wrote 126 MB a second, against 132 with the small ones. So those cost less than we had calculated, but their pauses were no shorter either.

## The next bottleneck

**The target of a p99 that is reliably under 10 ms on one shared disk is missed.** Whether a run meets it depends on what the host lets its disk write.

- **The cleaner is the largest part that can go.** A slack of 1.0 in place of 0.4 would cut its copying to about a quarter (calculated), where the disk has room. It was not built, because a fixed slack is a promise (P85), and the disk's budgets reckon with it.
- **Records that point into the log** were not built either. [They save 29 MB a second on a node at first, but only 8 once the cleaner runs.](fixed-slack.md#the-contenders)
- **Then come the pauses,** which still decide p99.9. Shenandoah should be run through the faults again, now that slow windows can be told apart.

## Wrong guesses

- That a pause is long because its threads wait for shared cores. Pinning four of them changed the time for a megabyte very little.
- That a smaller young space would help. About as much survives in any size, so pauses would only be more frequent.
- That the cleaner does not start in the short run. It writes a third as much as the records' writers do.
