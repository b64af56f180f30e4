# N183. The old owner's commit lands after `database take-over`

**How it showed.** The old cluster was killed during a slow commit, the first in its fence. A new cluster took the fence for empty, and `take-over` returned with 0. The old row then appeared. The new cluster's update
of that entity was parked, and the row kept the old value. So it is not enough to stop the old owner first.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** A transaction reads the stamp without a lock (`StampTable.requireOwn`), so a take-over does not wait for it.

**Fix.** Every transaction that writes reads the stamp under a shared lock, and whoever changes the stamp takes that lock alone and then looks at the fence again. After 12 s `take-over` gives up, and says that a transaction is still open.
PostgreSQL locks the stamp's table, in modes that keep no backup out, and MariaDB one of its rows. A stand-in store had the same gap between a batch's arrival and its turn. It now checks the stamp as it judges the batch, and changes it only between two groups.

It costs one more statement in each transaction that writes. While a stamp waits for a slow transaction, other deliveries to that fence wait too. An old owner of commit cffc0f2 takes no such lock.

**Test.** `StampTableTest.aTakeOverWaitsForTheOldOwnersTransaction` on both servers, `StoreOwnershipTest.aBatchThatWaitsWhileTheStampChangesIsRefused`, and `lab/cases/run N183`, in which the take-over is now refused. Mutant: `stamp-read-without-lock`.

An independent check looked for a deadlock or starvation at the stamp's lock, by reading and with pauses under load, and found none.
