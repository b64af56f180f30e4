# D15. The check missed an unlogged partition

**How it showed.** `database check` found no problem, and after a crash of PostgreSQL none of 50 confirmed rows was left.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** It looked only at the parent table, and for a department's statement at no table at all.

**Fix.** It looks at every partition and child, at any depth. For a statement it looks at the tables that planning it locks for writing. What a procedure or a trigger writes is still out of its sight. It cost nothing.

**Test.** `WholeEffectTest.theCheckFindsAnUnloggedPartitionAtAnyDepth`, and the case D15.

An independent check showed that a procedure which writes an unlogged table still loses updates in a crash. That is [N121](N121-procedure-writes-an-unlogged-table.md).
