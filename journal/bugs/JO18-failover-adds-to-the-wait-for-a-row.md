# JO18. A failover adds to the wait for a row

**How it showed.** An importing database hung, and the leader was killed 1.5 s into two reads. Both took 3.7 s, against a limit of 3. Their answers were right.

**Who found it.** The second check of the promises.

**Cause.** A dead leader cannot say how long it has waited, so the next one waits its own 2 s ([N740](N740-change-of-leader-doubles-the-wait-for-a-row.md)).

**Why it is open.** No fix was built. Counting from the request's arrival would make a healthy database's part unknown after a slow election. A probe of the new leader's own would have to have hung for 2 s already, so every follower would have to ask every importing database all the time.

**Test.** The case JO18, which is expected to fail.

**An attempt that is not in the product.** Letting a relayed read carry its wait past a dead leader made the case pass once. Locks and patches still waited anew. It is in the commit `4bfbdc7c`, whose tests were not all run.
