# E4 and E5. A pooler lost the settings

**How it showed.** Behind PgBouncer in transaction mode, a locked row parked other entities, and floats were rounded in silence.

**Who found it.** An independent review of ordinary production set-ups.

**Cause.** Settings were sent once for each connection.

**Fix.** Each transaction brings its own. [The decision](../sessions.md) has the options.

**Test.** `PoolerTest`, `TransactionsTest`, the mutants `settings-only-once`, `settings-rest-on-the-session`, `setting-left-behind` and `mariadb-setting-left-behind`, and the cases E4 and E5.
