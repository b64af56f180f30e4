# ND2. A deletion cascaded to a child that had just been committed

**How it showed.** Another program inserted an allergy while that patient's deletion was being delivered to PostgreSQL. The allergy was committed, the cascade took it, and nothing was parked.

**Who found it.** An independent tester.

**Cause.** Rows were locked `FOR NO KEY UPDATE`, which lets others add rows that refer to them. The guard could not see the uncommitted child, and the `DELETE` then waited for it. The same held for an encounter and a new diagnosis.

**Fix.** A table with children and its child tables are locked `FOR UPDATE`, each before those that refer to it, as MariaDB's locks already did. Tables without children keep the weaker lock, which holds up fewer of a department's transactions.

**Test.** `ChildRowsTest`, and the case ND2.
