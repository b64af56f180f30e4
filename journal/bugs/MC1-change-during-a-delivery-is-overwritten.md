# MC1. The guard missed a change that was committed during the delivery

**How it showed.** A clerk's transaction entered an allergy. A delivery read the row as it was before, waited for the clerk's lock, and then overwrote the allergy.

**Who found it.** It was a known rest of [the guard of own statements](../guarding-own-statements.md), on PostgreSQL. The test showed it on MariaDB at its defaults too, where a plain upsert runs under `READ COMMITTED`.

**Cause.** `read` locks nothing, and under `READ COMMITTED` a write goes on from the latest commit. A change that the write did not touch was missed as well: the reading back took it for the update's own, so the next update erased it.

| option | |
| --- | --- |
| Run such deliveries under `REPEATABLE READ` | Not built. A procedure that takes a lock and then sums a stock would see old rows, and a handler could swallow the new kind of failure |
| Have the department declare a statement that locks | Not built. Whoever does not declare it keeps the bug, and a parent's lock does not stop a change of its children |
| Write, roll back to a savepoint, and read again | The rollback frees the rows, so the window stays |
| **Read once more, on a second connection, before the commit** | Chosen. By then the delivery has locked all that it replaced, and another session sees exactly those rows as they were |

**Fix.** If that read differs from the one by which the update was judged, the transaction is rolled back and run again, and the guard then sees the change.
On PostgreSQL the read is left out if the server's snapshot shows that nobody has committed since the first. That also keeps a pooler with a single session going.

**Cost.** A third read of each row, which was not timed. All of a node's deliveries to a database share the second connection. A procedure that locks readers out of its tables cannot be checked while others commit, and its database is then shown as down.

**Test.** `ReadGuardTest.aChangeThatIsCommittedDuringTheDeliveryIsKept`, and the case MC1.
