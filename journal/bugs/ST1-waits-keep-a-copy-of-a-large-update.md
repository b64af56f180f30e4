# ST1. Each wait kept a copy of a large update

**How it showed.** 3,000 small writes waited behind an event of 1 MB, and two of three nodes ran out of heap.

**Who found it.** An independent check under stress.

**Cause.** Each wait read the oldest queued update whole, and kept it. No budget counted that.

**Fix.** [One design](../waiting-budgets.md) mends ST1, CO6, ST2 and ST5. An entity's waits share one record of that update, without its content.

**Test.** `ManyWaitsTest.theWaitsForOneEntityShareTheirLooksAtTheBacklog`, and the case ST1.
