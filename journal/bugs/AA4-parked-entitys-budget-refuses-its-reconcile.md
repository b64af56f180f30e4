# AA4. A parked entity's backlog refused its own reconciliation

**How it showed.** A corrected row had parked an entity, whose updates went on until they got `BACKLOG_FULL`. `reconcile --keep row` then got the same answer.

**Who found it.** An independent check of the core against every promise.

**Cause.** A decision is saved by an ordinary commit, which the budget judged like any other.

**Fix.** A commit passes the budget if an operator's command has logged its token as a decision.

**Cost.** A backlog may pass its budget by one part for each decision.

**What remains.** `--adopt-columns` logs no decision. It leaves parked entities alone, but can be refused while the whole backlog is full.

**Test.** `ParkedBudgetTest.anOperatorsDecisionIsNotRefusedForTheBacklogThatItFrees`, and the case AA4.
