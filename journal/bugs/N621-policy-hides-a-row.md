# N621. A row that a policy hides passed for absent

**How it showed.** A PostgreSQL policy hid sealed rows from the nodes. A saved deletion counted as delivered while its row stayed, and an import left a patient out. Neither raised an alarm.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** A query that found no row was taken to mean that there is none. The fix of [D14](D14-dropped-deletion-counts-as-delivered.md) covers only rows that stay visible.

**Fix.** A mapped table is neither read nor written while its policies may hide a row from the account, and `check` says so. Policies that only restrict writing work as before.
It costs a round trip each time that a transaction opens the table. Such a database is down, with its updates kept, until its account has `BYPASSRLS` or a policy for `SELECT` that says `USING (true)`.

**Test.** `WholeEffectTest.aRowThatAPolicyMayHideNeverPassesForAbsent`, the mutant `hidden-row-passes-for-absent`, and the case N621.
