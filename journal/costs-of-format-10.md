# What the fixes of format 10 cost

`b90c4b1f` has none of the fixes to delivery, fail-overs and limits, and `faf90485` has them. They ran in turn, three times each, on 32 cores.

## The peak

`./fencepost bench workloads/peak-short.json --heap 4g`. All six verdicts were clean, no update failed, and no run lost half a core.

| | p50, ms | p99, ms | the busiest database's lag p99, ms | the nodes' µs for an update |
| --- | --- | --- | --- | --- |
| before | 3.0, 2.5, 2.4 | 23.2, 19.1, 18.3 | 74, 74, 73 | 300, 262, 269 |
| after | 2.3, 2.3, 2.4 | 5.7, 6.0, 13.8 | 29, 29, 64 | 281, 282, 278 |

The fixes cost the tail nothing. Why it was shorter is not known. Processor time rose by 3 to 8% in the two quiet pairs.

## The ward on PostgreSQL

Only the ward of `peak-ward.json`, with 100,000 entities and 25,000 updates a second. The host took 6 to 7 cores in every run that ended, so these compare with nothing.

| | rows a second | failed of 624,621 | runs that did not end in 150 s |
| --- | --- | --- | --- |
| before | 22,500 and 23,600 | 969 and 0 | 1 |
| after | 16,000 | 12,617 | 2 |

A loss is expected, since [statements are no longer shared](no-interleaving.md) and each entity has [a second copy of its token](second-copy-of-tokens.md). [Later runs](ward-without-sharing.md) put it at about a fifth. It has yet to be measured on quiet cores, and so has a backup at the peak, which now carries kept updates.
