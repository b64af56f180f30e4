# N887. `database check` missed a sequence behind a function or a domain

**How it showed.** A column's default drew from a forbidden sequence through a function or a domain. `add` and `check` exited 0, and the database was down from its first insert.

**Who found it.** An independent tester, who attacked the fix of [N772](N772-check-misses-a-sequence.md).

**Cause.** The check looked only at a column's own default.

**Fix.** That of [HU2](HU2-check-misses-the-sequence-of-an-events-table.md). A plan shows a domain's default and the body of a simple SQL function. What any other function or a trigger needs shows only once a delivery has failed, and `check` then fails too.

**Test.** `MappingTest`, and the case N887.
