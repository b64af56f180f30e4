# JO18. A failover adds to the wait for a row

**How it showed.** An importing database hung, and the leader was killed 1.5 s into two reads. Both took 3.7 s, against a limit of 3. Their answers were right.

**Who found it.** The second check of the promises.

**Cause.** A dead leader cannot say how long it has waited, so the next one waits its own 2 s ([N740](N740-change-of-leader-doubles-the-wait-for-a-row.md)).

**Fix.** If a read's copy breaks off, the node that relays it counts its time at that leader as a wait for every importing database. The election does not count, nor does a copy that was given up at a silent leader or kept for longer than a wait for a row lasts.

**What was rejected.** Counting from the request's arrival would make a healthy database's part unknown after a slow election. A probe of the new leader's own would have to have hung for 2 s already, so every follower would have to ask every importing database all the time.

**Cost.** If something else had kept the read, a healthy database may have only 250 ms before its part is called unknown.

**What remains.** A lock or a patch may have waited for the lock, so it waits anew, as N740 says. So does a read of the Java client, and one whose leader freezes.

**Test.** `RelayTest.onlyAReadWhoseLeaderDiedBringsItsWaitForRowsAlong` and the case JO18.
