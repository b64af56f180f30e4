# N623. A deferred trigger changed a row after it was read back

**How it showed.** A dose of 250 counted as delivered, but a deferred PostgreSQL trigger had made it 100. The same trigger parked the update if it was not deferred.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** Deferred triggers ran just before the commit, and the row was read back before that.

**Fix.** They now run before a written row is read back, and before a deleted one is looked for. It costs a round trip for each. A deferred constraint is thus checked after each step of a batch, as it always was when the updates came in separate batches.

**Test.** `WholeEffectTest.whatADeferredTriggerUndoesIsRejected`, the mutant `read-back-before-deferred-triggers`, and the case N623.
