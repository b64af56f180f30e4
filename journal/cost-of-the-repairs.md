# What the marks and the digests cost

[Marks](marks.md) put a small transaction before each batch, and [digests](changed-rows.md) make a batch read its rows first and write a further table.
Both were built for safety, and measured only afterwards, together. [A later entry](pipelines.md) measures the digests' passes apart, and wins most of the lag back.

Each workload ran three times in turn with `37e73a2e`, as `./fencepost bench workloads/FILE --heap 4g`, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else.
Its host is shared. A run from which the host took half a core or more says nothing about a tail, and is marked `*`.

## Stand-in stores: `peak-short.json`, against `5a739f91`

| version | p50, ms | p99, ms | nodes' time for an update, µs | worst lag p99, ms | cores that the host took |
| --- | --- | --- | --- | --- | --- |
| before | 12.8* | 255* | 301 | 114 | 3.86 |
| after | 5.9 | 91 | 307 | 123 | 0.34 |
| before | 4.2 | 10.2 | 285 | 110 | 0.02 |
| after | 6.3* | 48* | 301 | 121 | 0.62 |
| before | 4.7 | 12.7 | 288 | 110 | 0.13 |
| after | 5.1 | 14.4 | 295 | 120 | 0.06 |

Every verdict was clean. The lag is about 10 ms longer, and the nodes take a few percent more time. The callers' p99 was worse in both runs that count, but by amounts too far apart to give a figure.

## The ready-made table on PostgreSQL: `peak-postgres.json`, against `0c25b84e`

| version | p50, ms | p99, ms | PostgreSQL's lag p99, ms | cores that the host took |
| --- | --- | --- | --- | --- |
| before | 870* | 8,172* | 681* | 6.49 |
| after | 5,255* | none* | 829* | 8.95 |
| before | 7.2 | 230 | 162 | 0.45 |
| after | 22 | 127 | 346 | 0.17 |
| before | 26 | 200 | 184 | 0.03 |
| after | 90 | 2,572 | 646 | 0.20 |

The second run was **not clean**: with nine cores taken, 16,847 of a million operations failed. That was its only violation. The others were clean.

**The lag has at least doubled, and now misses its goal of 250 ms.** The machine was nearly full before, and PostgreSQL now has more to do on it, so callers suffer too.
Our guess is that the read before the write and the `_applied` table are most of it, since they grow with the rows and a mark does not. Measure them apart before changing either.
