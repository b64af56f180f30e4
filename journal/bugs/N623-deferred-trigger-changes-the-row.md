# N623. A deferred trigger changed a row after it was read back

**How it showed.** A dose of 250 counted as delivered, but a deferred PostgreSQL trigger had made it 100. The same trigger parked the update if it was not deferred.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** Deferred triggers ran just before the commit, and the row was read back before that.

**Fix.** They now run after a batch's last write, and its rows are then read back again. The first fix ran them after each step, which was [N671](N671-deferred-triggers-stay-immediate.md). That file has the cost.

**Test.** `WholeEffectTest.whatADeferredTriggerUndoesIsRejected`, the mutant `read-back-before-deferred-triggers`, and the case N623.
