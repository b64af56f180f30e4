# QE1. A frozen application cost a lease for each of its waiters

**How it showed.** A server with twenty waiting calls froze for 14 s, and another saved nothing for all that time. An independent check of the clients showed it on real processes.

**The cause.** A lease that ran out said nothing against its holder's other waiters.

**The fix.** A client that renews its leases names itself in each lock, by a random number or the header `Fencepost-Client`. When such a lease runs out, the entity's other waiters of that name get `BUSY`. A living client asks again.
We first planned to go by the caller's address. But processes share hosts and proxies, and callers of plain HTTP would have been refused for another's lease.

**The cost.** After a pause that is longer than its lease, a client's calls for that entity lose their places. A caller of plain HTTP that sends no name still costs a lease for each waiter.

**The test.** `WaitingLineTest`, and `BusyEntityTest.aFrozenServerWithManyWaitingLocksCostsOneLeaseAndIsServedAfterwards`. There the others saved nothing for 14.1 s before, and for 2.0 s now.
