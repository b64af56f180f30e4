# F1. Unfinished gRPC calls used up a node's direct memory

**How it showed.** Eighty calls to `Coordinator/Call`, each a byte short of 4 MB, took all 256 MB of direct memory, where the budget is 32 MB. A test did the
same and mostly passed, until one day the node had no memory left to answer `/metrics`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Armeria gathers the whole body of a single gRPC call before any service sees it, so the count of arriving bytes began only once they had all come.

**Fix.** The gRPC routes tell Armeria that their requests are streams (`ArrivingCalls`), and each piece is charged as it arrives. A large call that finds no room
now ends with `RESOURCE_EXHAUSTED` in mid-message. Its body is copied once more.

**Test.** `GrpcStreamLimitsTest.silentAndUnfinishedHttpRequestsForMoreThanTheHeapShutNobodyOutOnceGone`, which is unchanged. It fails without the fix now,
because an `OutOfMemoryError` in any log fails a test of `cli` (`NodeLogs`). `lab/cases/run F1` says `gone`.

An independent check sent 150 unfinished bodies of 4 MB to ten routes over TLS, and ran both `StreamLimitsTest` classes three times on crowded cores, with JVMs that were told they had 32. Nothing ran out of memory.
