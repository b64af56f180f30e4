# QA1. Idle weeks filled the heap with the log's index

**How it showed.** In two idle days each of 24 shards took 13 MiB more of the heap. After four the node could not start, since a start builds the same index. All replicas got there together.

**Who found it.** An independent check of the core, and as QF3 one of the limits.

**Cause.** Only the log's bytes bounded it. An idle second's entry takes about as much of the heap as of the disk, and the disk's budget is 2 GiB. Packing the index into arrays had halved that, which only postponed the crash.

**Fix.** `IndexBudget` gives the index a share of the heap. Beyond a thirty-second, the shards with the most entries are cut until half of that is left. A leader keeps its log for a follower only up to an eighth. A cut needs no end of a file, because the index drops whatever a snapshot has voided, and a start reads those records in their order. `HeapShare` now holds the shares in one place.

A folder that an earlier version had filled opens in the same heap, since an entry now takes 37 bytes where it took 77, and is cut at once.

**Not chosen.** An index of every n-th entry would be bounded by the log's bytes, but each read for a follower or a kept update would have to search a file.

**Cost.** With 512 MiB of heap a node keeps between 210,000 and 420,000 entries, and with 4 GiB eight times as many. One that was away for longer is sent whole shards.

**Test.** `LongLogTest` and `HeapShareTest`, and the cases QA1 and QF3.
