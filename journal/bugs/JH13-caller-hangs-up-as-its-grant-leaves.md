# JH13. A caller that hangs up as its grant leaves holds up the next

**How it showed.** Twenty HTTP callers waited through all three nodes, and hung up within 6 ms of the holder's release. In 3 of 6 tries in which none had got an answer, the next caller waited for over 3 s. With half a second or more in between, 60 earlier tries had shown nothing.

**Who found it.** The second check of the promises.

**Cause.** By reading, it is what [J20](J20-hung-up-waiters-stall-an-entity.md) left. The grant is on its way to the node that passed the lock on, or to the caller, when the call is cancelled. It then lasts for its lease.

**What is fixed.** A leader releases a grant that it could not hand to its call. A node that passes a lock on gives the call a random id, and names that id in a cancel if it gives the call up. The leader remembers the last 4,096 such calls, and releases the grant. An older leader refuses that cancel. The case then stalled in 2 of 60 tries, in one run.

**Why it is open.** On the last hop, a caller that hung up unanswered looks like one that has read its grant and will commit on another connection. Releasing both would fence the second. That this caused the two stalls was not traced.

**Test.** `UnheardGrantsTest` and `SingleCallTest`. The case JH13 is still expected to fail, though it can pass by chance.
