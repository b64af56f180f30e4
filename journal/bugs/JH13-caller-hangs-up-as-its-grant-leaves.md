# JH13. A caller that hangs up as its grant leaves holds up the next

**How it showed.** Twenty HTTP callers waited through all three nodes, and hung up within 6 ms of the holder's release. In 3 of 6 tries in which none had got an answer, the next caller waited for over 3 s. With half a second or more in between, 60 earlier tries had shown nothing.

**Who found it.** The second check of the promises.

**Cause.** By reading, it is what [J20](J20-hung-up-waiters-stall-an-entity.md) left. The grant is on its way to the node that passed the lock on, or to the caller, when the call is cancelled. It then lasts for its lease.

**What is fixed.** A leader releases a grant that it could not hand to its call. A grant that was on its way between nodes is withdrawn, as [ZC3](ZC3-lock-waits-behind-its-own-copy.md) describes. The case then stalled in 3 of 40 tries, where it had in 3 of 6.

**Why it is open.** The race on the last hop remains. The node writes the grant before it sees that the connection has closed, and the caller closes without having read it. To the node, that caller looks like one that has read its grant and will commit on another connection. Releasing both would fence the second. Only an acknowledgement could tell them apart, and programs that follow the manual send none. TCP almost tells: a caller that has closed answers the grant with a reset. But some proxies end their connections with a reset after they have read all, and their callers would be fenced. That was not built. That this race caused the remaining stalls was not traced.

**Test.** `SingleCallTest` and `PassedOnLocksTest`. The case JH13 is still expected to fail, though it can pass by chance.
