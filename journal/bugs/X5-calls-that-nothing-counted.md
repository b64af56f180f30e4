# X5, X14. Calls that nothing counted filled the heap

**How it showed.** 600,000 gRPC calls that never sent their message filled a heap of 2 GiB (X5). Pipelined requests for `/healthz` whose answers were never read
held over a gigabyte (X14).

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only some routes counted their calls, gRPC only from 4 KiB of body on, and a refusal that was never read was not counted at all. A caller's own
`grpc-timeout` replaced the node's limit on the time to send a request.

**Fix.** Every call on every route is charged when its head arrives, and so is whatever it answers. What cannot be refused and does not fit is borrowed from a
reserve. Once that is spent, a connection that owes more than 256 KiB is closed, so a peer's probe or a health check keeps its own. Bytes that wait at a socket and
belong to no call are borrowed too: answers to pings and to `OPTIONS *`, and the rest of a cancelled answer. A body that no route reads is dropped as it comes.

These limits are new. A connection is closed at 1,024 unanswered requests of HTTP/1, or when it has left a request unfinished or an answer unread for 35 to 40 s.
A node takes one connection for each 64 KiB of heap, which is fewer than before below 2 GiB. The metric `reserve_bytes` is new. A caller that keeps coming back
can still keep the budget full, and others are then told `BUSY`.

**Test.** `CallLimitsTest`, in which `howeverACallEndsItsChargeEndsWithIt` looks for charges that leak, and `HttpConnectionTest`. The mutant is
`reserve-never-overdrawn`. `lab/cases/run X5 X14` says `gone`.

An independent check flooded a node over TLS with pings, unread pages and calls without a message, the last from 600 connections. It lived, and its account came back to idle.
Waits of 50 s for a lock were not cut, over HTTP, forwarded, as a gRPC call or on a stream, and nor was an idle connection. Compressed calls did kill a node, which is [N320](N320-refused-calls-kept-uncounted.md).
On crowded cores some floods moved the leader, so the tests of `CallLimitsTest` that keep waiters in line now run before its floods.
