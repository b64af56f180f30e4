# N893. A waiting request kept its dropped stream's unfinished frame

**How it showed.** Each of 37 streams sent a costly patch, which had to wait, then 8 MB of a frame, and hung up. A node of 512 MiB ended with an `OutOfMemoryError`.

**Who found it.** Found by an independent tester, who attacked the fix of N750.

**Cause.** A dropped stream's frame is no longer counted. That fix removed one thing that still referred to it, the timer. A request that waited in a shard was another.

**Fix.** A dropped stream lets go of its connection and all that this holds, so it no longer matters who keeps the stream. It costs nothing.

**Test.** `StalledStreamTest.whoeverKeepsAStreamThatWasDroppedDoesNotKeepItsCarrier`, the mutant `dropped-stream-keeps-its-carrier`, and the case N893.
