# S6. A down database kept a dead node from being replaced

**How it showed.** With a long backlog, a split that the planner had begun never ended, and the dead node could not be dropped. One clean restart then
stopped the shard.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A split waited until the backlog was at most 200,000, and a shard takes one step at a time.

**Fix.** Both halves keep the whole backlog, and shed the other's entries afterwards ([splitting with a backlog](../split-backlog.md)). That needs format
5. Until they are shed, those entries count against both halves' budgets.

**Test.** `SplitBacklogTest`, `ReplacementBacklogTest`, and the mutant `split-waits-for-backlog`. It has no case.
