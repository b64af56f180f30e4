# DB6. Two entities' events were interleaved

**How it showed.** With 20 callers, 35 of 60 drugs landed on another patient's order, and all were called applied.

**Who found it.** An independent check of the connectors.

**Cause.** A batch's events were sorted so that like ones travelled together.

**Fix.** Each update's part and events run together, in the batch's order. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case DB6.
