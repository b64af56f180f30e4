# J1, J2. The answers of HTTP and of single gRPC calls filled the heap

**How it showed.** Two thousand clients that read one record of 3 MB killed its leader (J1). So did one client that asked for that record's lock again and
again, and read nothing (J2).

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** An answer was counted only once the event loop got to it, and the shard kept every answer of a round until the round was over. The answer of a lock
or a patch was kept even if it did not fit.

**Fix.** Every call has one `Ticket` in the node's account, from its head until its answer has left. An answer of over 2 KiB is charged twice its size, on the
thread that brings it: the shard's, or for a forwarded request the peer connection's (`AnswerRoom`). If it does not fit, a read gets `BUSY`, a grant is released
and its caller gets `BUSY`, and a saved patch is `OUTCOME_UNKNOWN`, which the node itself retries for a caller of HTTP. One connection's unread answers get half of the budget.
A pipelined answer is handed to Armeria only in its turn, since by its source Armeria never frees one that still waits when the connection closes.

It costs availability for large records: in the case J1, whose clients are slow, 240 of 6,000 reads were served and the rest were told `BUSY`. The record is still read before it is
charged, one at a time, since its size is not known before. A forwarded answer is charged only when all of it has come; until then the leader's budget bounds it.

**Test.** `SingleCallTest`, `AnswerRoomTest` and `CallLimitsTest`. Of the last, the three tests of unread answers ran a node out of memory without the fix. The test of readers at first did not,
since its record was still in memory, where all answers share one copy of it. Now later records push it to the disk, and that test too runs the leader out of memory on the commit before the fix. The mutants are `answers-of-readers-uncounted`, `answered-caller-keeps-answer`, `saved-patch-without-room-refused`, `grant-without-room-kept` and `one-reader-takes-all-room`.
`lab/cases/run J1 J2` says `gone`. The client of J2 now loses its connection for pipelining too much, so `unreadGrantsAreReleasedAndShutNobodyOut` stays below that limit.

An independent check left 1,000 reads of a 1 MB record unread, at the leader and through a follower, with TLS and heaps of 256 MB. Other callers were served meanwhile.
Through those floods and others, 2,509 increments were confirmed and 2,307 told `BUSY`, and the counter ended at 2,509.
