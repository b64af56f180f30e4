# MC2. A handler hid a deadlock that PostgreSQL reported before doubt began

**How it showed.** As [MB5](MB5-handler-hides-a-deadlock.md): an update was applied without its effect. It took a lowered `deadlock_timeout`, or a wait that had been lengthened for slow updates.

**Who found it.** It was a known rest of MB5.

**Cause.** A hidden deadlock leaves no trace but its time, and doubt began at a fixed time. To begin it at `deadlock_timeout` is not enough, since no slow update would ever pass.

| option | why not |
| --- | --- |
| Raise `deadlock_timeout` in the transaction | Only an administrator may, and the department's sessions would become the victims |
| Read the server's count of deadlocks | A session reports its own only after the transaction |
| Look for handlers in the code | Nearly every database has one somewhere, and its slow updates would stop |
| Hear of each aborted subtransaction through debug messages | They are not documented, and any function can turn them off |

**Fix.** Each transaction asks for `deadlock_timeout`. Where that is shorter than the time at which doubt begins, a `Lookout` asks on [the second connection](MC1-change-during-a-delivery-is-overwritten.md), five times in each such stretch, whether the transaction waits for a lock.
A deadlock needs an unbroken wait of that length. So an answer counts if no two looks that found the transaction at work lay that far apart. A look that fails or comes late adds doubt, and never takes any away.

**Cost.** One small statement in each transaction, within a round trip that was there. With the default setting, nothing looks unless updates are slow. A `deadlock_timeout` near the round trip makes every slower update fail and be tried again.

**Test.** `HiddenDeadlockTest`, with real deadlocks, and the case MC2.
