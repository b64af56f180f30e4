# UA1. A temporal table lost versions

**How it showed.** After a pause, the history had none of the doses that were replaced.

**Who found it.** An independent check of the new way of running a batch.

**Cause.** Its trigger keeps one version of a row for each transaction, and an entity's updates shared one.

**Fix.** They get separate transactions if a trigger compares the old row with the transaction's time or id. That is recognised by its text, so other spellings are missed. Doing it for every trigger would hold a busy entity to the rate of commits.

**Test.** `SharedTransactionTest`, and the case UA1.
