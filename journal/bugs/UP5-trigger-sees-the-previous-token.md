# UP5. A trigger saw the previous token

**How it showed.** A history trigger that read the fence gave each dose the token of the update before it.

**Who found it.** An independent check of upgrades.

**Cause.** A mapped table's token was written with its digest, after the data.

**Fix.** Each token is advanced before its update's data, which costs a second write of the fence. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case UP5.
