# QC4. A catch-up was not kept

**How it showed.** A database took a backlog of 300 MB in seconds, and failed over. Up to 404 of 3,000 charges were gone for good.

**Who found it.** An independent check of the rewind.

**Cause.** Replay dropped a block whenever much waited for the writer. All replicas replay the same burst, so all dropped the same blocks.

**Fix.** No block is dropped. A backlog's block is charged to the heap only for its keys. Couriers read no backlog while their node's writer is behind, and replay waits if that is not enough. A snapshot and a listing wait for the writer, where they gave up after five seconds. See [the decision](../kept-as-a-log.md).

**Cost.** A catch-up goes no faster than its leader's node writes it out again.

**Test.** `KeptFilesTest.whileTheWriterHangsCatchUpsRestAndThenReplayWaitsButNothingIsLeftOut`, `FetchBudgetTest`, and the case QC4.
