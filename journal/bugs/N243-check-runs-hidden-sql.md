# N243. `database check` still ran SQL of the caller's

**How it showed.** On PostgreSQL, a check deleted a table's rows through a second statement that was hidden behind a nested comment. By reading, MariaDB's driver also runs whatever expression `sessionVariables` holds.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [X8](X8-database-check-runs-any-sql.md) counted statements by its own reading of comments and quotes, which is not the driver's.

**Fix.** The driver itself is asked whether the text is more than one statement. `sessionVariables` may set only a session's variables, and only to constants. It cost nothing else.

**Test.** `StatementCheckTest.checkingOneChangesNothing` and `ConnectionPolicyTest.refusesEveryOtherWayToAFileOrAHost`.
