# N320. Refused gRPC calls were kept at their parsed size, uncounted

**How it showed.** An independent check sent single gRPC calls of 4 KB that gzip inflates to 4 MB, and read no answer. Four connections with 200 each killed a node with a heap of 256 MB.

**Who found it.** An independent check.

**Cause.** Armeria keeps a parsed request until its call ends. A request was charged at its parsed size only if it was admitted, so one that was told `BUSY` cost 4 KiB however much it held.
The same is true, to a lesser degree, of an uncompressed request with thousands of empty parts.

**Fix.** A compressed call takes room for the largest message before it is inflated, or ends with `RESOURCE_EXHAUSTED`. It gives that room back once it is admitted at its true size.
What a request's parts cost to hold is charged even if it is refused. The cost is that a heap of 2 GiB inflates about 25 compressed calls at a time. No client of this project compresses.

**Test.** In `CallLimitsTest`, `soAreRefusedCallsThatAreSmallUntilInflated` runs a node out of memory without the fix, and `soAreRefusedCallsThatAreSmallUntilParsed` hangs one with a full heap.
`aCompressedCallWaitsAtItsTrueSize` shows that the room comes back.

An independent check read the change, and found no charge that is kept or given back twice. It found that the new order of `CallLimitsTest` loosens no check.
