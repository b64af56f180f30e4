# A node that returns to an overloaded leader

## The problem

`mixed-outage.json` kills one node during a database's outage, and restarts another during the catch-up. One run had [failed 988 updates](restart.md#at-the-peak).
A shortened run on a quiet virtual machine of 32 cores, with 0.18 cores stolen, then failed 2.5% of them, and its callers waited for seconds until the traffic ended.

The nodes' logs showed why. The first node took its shards back 34 s after its start, and the second not before the traffic had ended, 18 s after it opened. So the third led all six shards for a quarter of a minute, and then four.

## The cause

A replica that is behind could take [three old entries for every two new ones](spare-time.md#what-was-chosen), and more only in spare time. Both halves fail under overload.
A leader with long turns makes few and large entries, while the old ones are small. And its late receipts count as strain, which takes the spare time down to 2 MiB a second.
So the more a leader needed its peer, the more slowly that came back. We found this by reading, and did not count the entries.

The returning node also began its warm-up of 5 s only once it had caught up.

## What was chosen

The pace counts bytes, and the warm-up runs beside the catching up. The two were not measured apart. Each row is one run of that shortened workload, and only the first lacks the two changes.

| for each new one, it may take | cores stolen | the first node leads again after | failed, of 2.9 million |
| --- | --- | --- | --- |
| 1.5 old entries | 0.18 | 34 s | 2.5% |
| **2 old bytes** | 0.33 | 15 to 17 s | **0.29%** |
| 3 old bytes | 0.66 | 31 s | 2.7% |

**We had guessed that three was better,** since the node would be back before the next fault. But its syncs then took 177 ms on the disk that all share, so it called itself slow, and stayed away for as long as before.
The host took more in that run, so the comparison is weak. Without a database's backlog, three did no harm: see `node-loss` below.

**The workload still fails updates.** They were due from 2 s before the second node's stop until 6 s after it, while a cold node took three shards beside the database's catch-up.

## The other faults at the peak

These are single runs on such machines, with a million entities, no preload, a warm-up of 15 s and times cut to 0.4 to 0.7. Those marked with a star have the changes above at three bytes, and the others are of `84d5233c`.

| workload | cores stolen | failed | p99, ms | longest without service |
| --- | --- | --- | --- | --- |
| `node-loss` * | 0.09 | 0 | 79 over all; under 30 in most seconds on two nodes, and up to 283 from the return on | 149 ms. The node led again 16 s after its start |
| `mixed-backlog` * | 0.27 | 0 | 1,252 | 736 ms |
| `outage-short` | 0.42 | 0 | 17 before, 45 during the outage and 244 during the catch-up | 146 ms |
| `convoy` | 0.16 | 0 | the others': 11 before, 23 beside the lockers and 188 beside the patches | |
| `sick-leader` | 2.1 | 0 | 347 before, 2,072 while sick and 130 afterwards | 338 ms |
| `peak-campus`, unshortened, with the changes to a start | 0.10 | 0 | 127, with a median of 16 | |
| `peak-campus` | 2.0 | 0 | 676 | |
| `peak-city` | 1.9 | 0 | 1,109 | |
| `mixed-convoy` | 0.98 | 0 | 6,865, and its limit for the last seconds was missed | 2.5 s |
| `mixed-long-records` | 0.86 | 198 | 296 for the short records | 254 ms |

All 198 were long records, refused as `BUSY`. The load held the number of all streams' open operations against the size of the longest, and so dropped long ones whenever a few thousand short ones waited. It now adds up their sizes. That workload was not run again.

Three sites miss their targets of 20 and 40 ms. Every packet of those runs passes one or two relays in the load's process, which took 9 cores, so we do not know how much of that is the product's. The `stress-` workloads were not run.
