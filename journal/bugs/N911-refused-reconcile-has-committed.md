# N911. A refused `reconcile` had committed all the same

**How it showed.** For a database with its own statements and no `restore`, `--keep part` exited 1 with "cannot be resynced". A `--bridge` then booked the last charge twice.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The command committed its decision before it learned that it could not be delivered, and did not say that it had. The decision stayed in the queue as one more update.

**Fix.** The command asks the leader first, and refuses with "Nothing was changed". If the delivery fails later, the error says that the decision is saved and queued, and names its token.

**Test.** `ReconcileTest.aDecisionThatCannotBeDeliveredIsNotCommitted`, the mutant `refused-decision-is-committed`, and the case N911.
