# N691. Two entities that are parked one after the other can stop the others

**How it showed.** A busy entity whose row was locked filled a budget of 4 MB before it was parked. A second then filled the extra quarter in the same way. The backlog held nothing but those two, and 20 of 20 small updates of others got `BACKLOG_FULL`. They were refused whole, and nothing was lost.

**Who found it.** Found by an independent tester, who attacked the fix of [N504](N504-budget-shrinks-below-a-parked-chain.md).

**Cause.** The others' quarter is measured from a mark that never rises within a reign. Until an entity is parked it counts as one of the others, and may take all of their room.

**What was tried.** The mark was made to rise with what is parked. Then each newly parked entity makes room for the next, and `ParkedBudgetTest.whatIsParkedAfterThatMakesNoMoreRoom` failed: the backlog grew by twice its budget.
With 1,000 parked entities it could grow by 250 budgets, and a full disk stops the writes of all databases. That is worse, so it was undone.

**Fix.** An entity that has a sixteenth of the extra room queued, or a long chain, gets no more of it. That narrows the bug and cannot end it, since a queue drops nothing and a disk is finite: sixteen such entities, or fewer with large updates, still fill the room.

**Cost.** While parked entities have filled the budget, a very busy healthy entity may be refused too.

**Test.** `ParkedBudgetTest.busyEntitiesThatGetStuckInTurnLeaveTheOthersTheirRoom`, and the case N691.
