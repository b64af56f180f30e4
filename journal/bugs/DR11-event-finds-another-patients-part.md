# DR11. An event found another patient's part

**How it showed.** 36 of 40 lines were on another patient's visit.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** A batch wrote all its parts before any event, so `currval()` gave the last one's.

**Fix.** Each update's events follow its own part at once. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case DR11.
