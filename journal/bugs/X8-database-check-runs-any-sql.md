# X8. `database check` ran any SQL

**How it showed.** It deleted a table's rows in three ways: through a `write` statement that began with `CREATE` on PostgreSQL, and through `initSql`
and `localSocket` in a MariaDB URL.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A statement that began with `CREATE` was taken for one of Fencepost's own definitions, and was run. And the list of forbidden parameters
had missed some.

**Fix.** Only Fencepost's own definitions are run, and a node passes only listed parameters to a driver. This came with the fixes of
[S4](S4-one-update-stops-a-database.md) and [H1](H1-any-file-to-any-host.md). A URL with any other parameter is refused.

**Test.** `StatementCheckTest.checkingOneChangesNothing` and `ConnectionPolicyTest.refusesEveryOtherWayToAFileOrAHost`. The case
`X8-database-check-runs-any-sql` says `gone`: the rows are still there.
