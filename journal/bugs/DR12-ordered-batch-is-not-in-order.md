# DR12. An ordered batch was not in order

**How it showed.** Updates were committed as X, Y, Z, and a trigger saw Z, Y, X.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** Deletions, changes and insertions each shared a statement.

**Fix.** A database that needs order gets its updates singly. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SerialEffectsTest`, and the case DR12.
