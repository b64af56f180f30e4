# Records outside the heap

## The problem

A profile of three nodes gave records 73 µs of an update's 298, and 46 of its 82 KB of allocation. A grant's record was read by a worker, in 2.7 system calls and with two hand-overs.
The writer and the cleaner parsed and rebuilt protobuf messages, in buffers of 8 MiB. The index lay in the heap, so the heap bounded the number of entities.

A trial with all records in memory cost 2.9 µs an update on each replica, but could not hold more than the memory. That was the speed to approach.

## What was built

The files have the same format. A snapshot went from this store to that of `37e73a2e` and back, twice, with 20,000 writes each time, large parts and deletions among them. All 1,000 records were equal each time.

- **The index and a cache share one budget outside the heap** (`node.storage.memory`). The index takes from the cache. The cache stops growing while less than a quarter of the machine or container is unused.
- **The cache holds a whole record at one version, and the index holds its ticket.** A reader uses it if that version is at least the index's, and adds the memtables' changes. So nothing is ever invalidated, and eviction tells nobody.
- **The writer keeps the cache up to date,** and not the shard's thread. It caches new records and those that it folds, and a worker caches those that it reads. Scans go past the cache.
- **Previews, grants and reads take a cached record on the shard's thread.** A cold one goes to a worker as before.
- **Parts are merged and emptied as bytes** (`Parts`, which a test compares with `RecordDraft`). The cleaner reads no later rows, unless two databases share a bit in the index.
- **A large row stays where it is.** Small changes merge behind it without reading it.

Memory is never touched after it is freed: each piece of the cache and each table of the index is used only under its own lock, and is marked under that lock before it is given up.

## What each change gained

[`spikes/StoreBench.java`](spikes/StoreBench.java) ran on four cores of a busy machine, on tmpfs. Figures are for one replica and the last third of one run; two figures are two runs. Times are CPU, and vary by about a fifth. Counts repeat.

Half a million records of 1.6 KB, which fit, at 40,000 updates a second (`3 500000 255 40000 45 2048`):

| an update | shard's thread, µs | writer, µs | cleaner, µs | written, B | reads and writes | allocated, KB | a read, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before (`46392a70`) | 1.0, 1.1 | 4.2, 4.3 | 5.3, 5.3 | 1,733, 1,704 | 2.13, 2.11 | 15.1, 14.8 | 7.3, 8.1 |
| [files through small buffers](shared-stores.md) (`3fc19ce0`) | 1.0 | 4.5 | 5.0 | 1,710 | 2.25 | 10.3 | 7.6 |
| and parts as bytes | 1.1 | 5.1 | 3.4 | 1,697 | 1.51 | 6.2 | 9.2 |
| **and the index and cache outside the heap** (`7887a27a`) | 1.0, 1.1 | 4.7, 4.6 | 3.4, 3.4 | 1,696, 1,691 | **0.02** | **3.2, 3.1** | **2.9, 3.1** |

1,500 such records, each with a part of 1 MB that one update in 200 writes (`3 1500 255 1500 30 2048 1000000`):

| an update | writer, µs | cleaner, µs | written, B |
| --- | --- | --- | --- |
| before | 71 | 24.9 | 15,579 |
| the index counts only a row's heavy parts | 77 | 0.7 | 3,899 |
| **and changes merge without the large row** | **10** | 0.6 | 3,903 |

The old estimate took a row's values to be of one size, so a large row looked dead once the small parts beside it were replaced, and was copied again and again. The two later runs were too short to use up the slack, so they show no steady cleaning.

64,000 records of 20 KB, five times the budget, at 10,000 a second (`3 64000 3400 10000 30 256`):

| an update | writer, µs | cleaner, µs | written, KB | reads and writes | allocated, KB | a read, µs | resident in each third, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 17.2 | 23.1 | 24.4 | 1.81 | 147 | 17.0 | 2,348 in the last |
| now | 23.9 | 18.9 | 24.1 | 1.02 | 48 | 23.8 | 2,475, 2,480, 2,480 |

The heap is 2,048 MiB of that. **Here the cache costs more CPU than it saves,** since a miss on tmpfs is cheap, and fills the cache as well. It saves reads of files, but we have not measured this on a cold disk.

A whole cluster ran `peak-short.json --heap 4g` on a machine of 32 cores, before and after `7887a27a`, in turn. Every verdict was clean. The host took most time from the first pair.

| | the nodes' µs an update | p50, ms | p99, ms | resident, GB |
| --- | --- | --- | --- | --- |
| before (`de671cfd`) | 337, 309, 296 | 7.5, 5.2, 4.3 | 1,963, 66.8, 10.7 | 4.6 |
| after | 305, 276, 273 | 5.2, 3.8, 3.8 | 340, 11.3, 8.9 | 5.4 |

## What is still missed

- **An update costs a replica 9 µs, and not 2.9.** In a profile, the largest items were look-ups in the index and the kernel's copying.
- **Small records write as many bytes as before.** [What would write less](fixed-slack.md#the-contenders) needs another format, or more disk.
- **A cold record takes up to four reads of files,** in one hand-over. One read would mean writing the whole record for each update.
- **Large parts share files with small rows,** so the cleaner may copy one, and a deletion folds its whole record. A record over 128 KiB is not cached, and is always read whole.
- **The index must fit in memory,** and the cache is empty after a start.

## Not built

- **A ring of records.** Each update of a busy record would leave a dead copy, so records that fit would still be pushed out.
- **A library's cache.** Caffeine keeps an object in the heap for each entry, and a table of its own beside the index.
- **Java's direct buffers.** They count against the limit that guards the sockets' buffers.
- **A file for each large part.** A snapshot would link, and a node keep open, a file for each entity.

## Wrong guesses

- That the cache would make the writer cheaper. It spares the fold's reads, but every update now copies its record out and in again.
- That large parts were rewritten by the writer's folds. It was mostly the cleaner.
