# N500. Abandoned requests added up over a node's shards

**How it showed.** Costly patches of 7 MB for 64 shards came on connections that then closed. They stopped a node with 1 GiB of heap.

**Who found it.** Found by a developer, by reading the fix of C8.

**Cause.** The node's account lets go of a request when its caller has gone, while a shard keeps it until it gets to it. [C8](C8-abandoned-copies-exhaust-the-heap.md) bounded each place where it can wait, but for each shard.

**Fix.** `KeptRequests` counts every request from when the node hands it to a shard until the shard answers it, wherever it waits and whether or not its caller has gone. All shards together get a quarter of the heap,
the last quarter of which is for commits, renewals and releases. That is twice what the API lets in, so callers who wait cannot fill it by themselves.
It costs two atomic operations for each request, and `BUSY` for others while abandoned requests fill it. The metric `kept_bytes` is new. No format changed.

**Test.** `KeptRequestsTest` of the module `node`, and the mutants `kept-requests-unbounded` and `shards-keep-requests-uncounted`. After each of its floods, `CallLimitsTest` now also checks that `kept_bytes` returns to 0. The case N500 says `gone`.
