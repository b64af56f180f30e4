# UB7. A pooled session kept another's own setting

**How it showed.** Behind PgBouncer, charges were booked to the ward that another program had set with `SET app.ward`.

**Who found it.** An independent check of the connectors.

**Cause.** The server lists no setting of one's own, so those were not reset.

**Fix.** Each quoted name with a dot, in the statements, routines, views, defaults, checks and policies, is reset for the transaction. A name that is computed is not found.

**What failed.** `RESET ALL` would cover every name, but it outlasts the transaction, and so changes the session for others.

**Cost.** One search of the catalogue for each pooled connection, and whenever its defaults are read again.

**Test.** `PoolerTest.noCodeOfTheDepartmentSeesAnothersOwnSetting`, and the case UB7.
