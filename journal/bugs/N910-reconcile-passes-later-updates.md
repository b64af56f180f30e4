# N910. `reconcile` passed over updates that were acknowledged after its decision

**How it showed.** An application that was next at the lock committed two charges just after the decision. The department's `write` statement never ran for them. The command exited 0, and `verify` agreed.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The command asked for a restore of the entity's latest part. Every queued update up to that part then counted as delivered.

**Fix.** The command names the token of its decision, and the leader restores that very update from the queue. Later updates follow it as usual. The command asks first whether the leader knows this request, and changes nothing if it does not. It no longer sets `restore`, so a leader of an earlier version that takes over meanwhile writes nothing. The command of an earlier version still has the fault, since it does not name its decision.

**Test.** `ReconcileTest.updatesAfterADecisionAreAllDelivered`, the mutant `decision-passes-later-updates`, and the case N910.
