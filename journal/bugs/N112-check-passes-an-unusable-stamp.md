# N112. `check` passed an account that could not use the stamp's table

**How it showed.** An account had rights on the fence and could create tables, but had no right on the `_owner` table, as after `database set --user` with the older list of grants. `check` found nothing,
and every delivery failed. In a cluster from before stamps, which should go on without that table, the deliveries failed too.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** `CREATE TABLE IF NOT EXISTS` succeeds on a table that its caller may not read, and that was taken for proof.

**Fix.** `check` also tries the statements that use the table. An account from before stamps goes on without a table that it cannot read, with a warning, as it does without one that it cannot make. It costs nothing.
Since [N181](N181-unstamped-fence-is-shared.md), no account goes on without it.

**Test.** `StampTableTest.anAccountThatMayMakeTheTableButNotUseItIsTreatedLikeOneThatMayNotMakeIt`, on both servers.

An independent check read the change, and found one limit: on MariaDB, while the table does not exist yet, `check` stops at the first statement that misses it, and tries no further rights.
