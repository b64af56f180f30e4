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
