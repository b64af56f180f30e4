# F7. The test of gigabytes could time out, and a shard read records for callers that had gone

**How it showed.** `aClientThatAsksForGigabytesAndReadsNothingLosesItsStream` once waited in vain in CI. And in a copy of its steps, the next call was refused with 429.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The test needs its requests to arrive together to break the node's budget, and freezing the node does not ensure that. We sent the first 60 requests 100 ms apart to see what happens otherwise.
On gRPC the stream was closed after 30 s, by the limit for stalled streams. On the wire the test still timed out: the client was dropped first for answering no ping, and the node logged nothing of that.
Second, once the stream was closed, the shard's thread still read a megabyte for each of its thousands of requests.

**Fix.** A node now logs that it closes a silent client's stream. All three ways in which this client can lose its stream thus leave the line, within a minute, however the requests arrive.
The shard's thread reads no record for a read, a lock or a preview whose caller has gone. The cost is one line in the log for each client that falls silent.
The test is stricter: it wants a new line, where one from an earlier test used to do, and it wants the stream to be gone before the client hangs up.

**Test.** `RoundsTest.recordsAreNotReadForACallerThatHasGoneAndItsLockPassesOn`, and `WireStreamLimitsTest.aSilentClientIsPingedAndThenDropped`. With the requests sent apart, the wire's test timed out before the fix, and passed after it.

An independent check read the three paths for a caller that has gone, found no fault, and saw `RoundsTest` catch the mutant `reads-for-a-caller-that-has-gone`.
