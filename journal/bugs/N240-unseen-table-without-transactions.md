# N240. A table without transactions that the account cannot see repeats updates

**How it showed.** A procedure wrote an Aria table with its definer's rights, and then lost its connection. One update made two charges.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [N120](N120-procedure-writes-a-table-without-transactions.md) foresees only the tables that the catalogue shows to the account. Of others the server tells at a rollback, which a lost connection or a deadlock skips.

**Fix.** Nothing runs that could reach such a table unseen.

- A statement locks every table that its triggers could reach, through any routine and on any branch, even if it meets no row. With `session_track_transaction_info` the server reports whether one of those has no transactions.
  So each trigger within reach is tried with such a statement (`MariaDbTriggerProbe`). That takes no further right, so the guide's account and its guard triggers work as before. The driver drops the report, so the probe reads the server's answer itself,
  through classes of the driver that a new release may change. An answer without the report counts as a fault.
- A procedure locks its tables only as it comes to them, so it cannot be tried. A routine or view with another account's rights is refused, by `check` and by deliveries, unless the account sees the name of every table.
  Unless it may also read every program, no table on the server may then lack transactions.
- A routine that uses `EXECUTE` or cannot be read now reaches the tables of every schema, and not only those of its own.

A mark that is committed before each attempt was considered. It would park updates after every crash of a database with a guard trigger, since the account cannot read that either.

It costs availability: after an upgrade, a database that calls an administrator's procedure is down until its account has `REFERENCES` on `*.*`, or the procedure is `SQL SECURITY INVOKER`. Its updates are kept, and its error says so.
The search that is made every 10 s now always lists the programs, and takes up to five statements for each trigger within reach. A change of the schema is still noticed only at the next search. MySQL, on which no test runs, may hide triggers from the account.

**Test.** `IndirectWritesTest.aTriggerThatCannotBeReadRunsOnlyIfItsTablesAreSound` and `anothersRoutineOrViewRunsOnlyIfAllTablesAreSeenToBeSound`, the mutants `unread-trigger-trusted` and `others-procedure-trusted`,
and the case N240, whose database is now refused. `aBatchThatLeftEffectsInAnUnseenTableIsNotRunAgain` demanded that an administrator's procedure with an unseen table is run, which is this bug.
It now leaves its effects in a temporary table, counts the runs with a sequence, and demands the same answers. The black-box checker's MariaDB account has been given `REFERENCES`, since it calls an administrator's procedure.
