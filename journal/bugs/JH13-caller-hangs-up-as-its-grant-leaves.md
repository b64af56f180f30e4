# JH13. A caller that hangs up as its grant leaves holds up the next

**How it showed.** Twenty HTTP callers waited through all three nodes, and hung up within 6 ms of the holder's release. In 3 of 6 tries in which none had got an answer, the next caller waited for over 3 s. With half a second or more in between, 60 earlier tries had shown nothing.

**Who found it.** The second check of the promises.

**Cause.** By reading, it is what [J20](J20-hung-up-waiters-stall-an-entity.md) left. The grant is on its way to the node that passed the lock on, or to the caller, when the call is cancelled. It then lasts for its lease.

**Why it is open.** No fix was built. Between nodes, a cancel would have to name the call and outlast its answer. On the last hop, a caller that hung up unanswered looks like one that has read its grant and will commit on another connection. Releasing both would fence the second.

**Test.** The case JH13, which is expected to fail.

**An attempt that is not in the product.** Releasing a grant that is lost inside the leader or between nodes left 2 of 60 tries failing, where 3 of 6 had. It is in the commit `4bfbdc7c`, whose tests were not all run.
