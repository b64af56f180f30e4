# Bugs

What fault tests, the simulator and fuzzers found, and what keeps each one found.

## The client trusted a cut-off leader's map

- **What:** a node that had answered `NO_QUORUM` went on describing itself as the leader. The client
  believed it and sent the commit again. If that copy went unanswered, a write that could have been
  refused ended as unknown. No answer was false.
- **Found by:** a scripted test of the client's outcomes.
- **Fix:** on an open stream, a map counts only if it names a later term.
- **Kept found by:** `OutcomeTest.timeoutAfterEveryCopyWasTurnedAwayIsARefusal`.

## A fenced turn starved its callers in a convoy

- **What:** after `FENCED`, a shared grant's callers ran again singly, each a whole round of the
  leader's queue after the last, until some timed out.
- **Found by:** freezing the clients and killing nodes under 5,000 writers on one entity.
- **Fix:** they run again together, unless the commit was refused for what it held
  ([shared grants](shared-grants.md)).
- **Kept found by:** `SharedGrantTest.afterALostGrantCallersRunAgainTogether`.

## A woken node was deaf for 15 seconds

- **What.** When a connection closed with entries still queued, JRaft's request processor deadlocked with its own thread until a
  15 s timeout, and blocked Netty's threads too. A second failure in that time left the shard without a working majority.
- **Found** by freezing the leader of a loaded group again and again: 8 of 17 failovers took over a second, 5 of them over two.
- **Fix.** `AppendProcessor` replaces that processor, and has no state that belongs to a connection. With that, and an election timeout 50 ms shorter, 12 of 12 took under 750 ms.
- **Kept found** by no test of its own yet: it shows only as a slow failover. See [replication-adapter.md](replication-adapter.md).
