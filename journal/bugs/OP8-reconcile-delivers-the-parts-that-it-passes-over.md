# OP8. Reconcile delivers the parts that it passes over

**How it showed.** An operator kept the dose 50, and nine parked parts then wrote 500 over it.

**Who found it.** An independent check of the operator's tools.

**Cause.** The events did not fit one write. So the decision went under an earlier token, and the courier delivered the rest, with their parts.

**The fix.** It is refused, and not yet mended. The node goes along the queue before the decision is committed, and leaves the entity if a part would follow. Several writes in turn would not be safe, since the command may die between them. The courier must learn which parts are void. The case expects the entity to be settled, so it cannot tell yet.

**Cost.** Such an entity can be settled only by letting its updates arrive.

**Test.** The case OP8. Also `EventRepairTest.aDecisionIsRefusedIfAPartThatItPassesOverWouldFollowIt`.
