# DR13. The ready-made table took an event's change for its own

**How it showed.** An event added an allergy to the row, and the next update erased it.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** The digest was read after the events.

**Fix.** It is read right after the part is written, as for a mapped table. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case DR13.
