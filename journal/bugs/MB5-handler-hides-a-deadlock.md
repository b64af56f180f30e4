# MB4 and MB5. A handler hid a deadlock

**How it showed.** Two one-row updates shared a transaction, and so met a stocktaking in a deadlock. The procedure's handler swallowed the error. On PostgreSQL that update was applied without its effect. MariaDB had rolled the whole transaction back, so both updates were confirmed and lost.

**Who found it.** An independent check of [the watch for hidden time-outs](../hidden-time-outs.md).

**Cause.** PostgreSQL reports a deadlock after 1 s, and doubt began at 1.2 s. MariaDB reports it at once, and nothing asked whether the transaction that was committed was the one that had begun.

**Fix.** On PostgreSQL, doubt begins just below a second. On MariaDB a savepoint is set before the first write, and released before the commit. If it is gone, the transaction is run again as after a deadlock.
A procedure's own `COMMIT` takes the savepoint too. The manual forbids it, but a rollback would then drop whatever followed it, so the fence's tokens are asked which of the two it was.

That left PostgreSQL's deadlocks hidden if `deadlock_timeout` was lowered, or while the wait is lengthened for slow updates, which is [MC2](MC2-early-deadlock-stays-hidden.md).

**Test.** `HiddenRollbackTest`, `HiddenTimeOutTest`, and the cases MB4 and MB5.
