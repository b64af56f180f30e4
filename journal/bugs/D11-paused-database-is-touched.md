# D11. A paused database was still written to, and its tables were made

**How it showed.** A slow procedure's write was committed seconds after `database pause` had returned. With the tables dropped for a restore, a follower's restart made an empty fence table.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A pause was answered as soon as it was logged. A node's warm-up made whatever table was missing.

**Fix.** A leader answers a pause once its batches for that database are back. So `pause` may take as long as a call to the database, which is 10 s, and it waits up to 30 s.
A warm-up makes no fence for a database that is paused or has been used. The leader cannot wait for a batch that an earlier reign sent, or for a server that goes on with a call that has timed out.

**Test.** `PauseTest`, and `OwnTablesTest.aWarmUpMakesNoTableInAPausedDatabase`.

An independent check read the change, and found no fault.
The batch of an earlier reign was then shown on real processes, and has been fixed as [N182](N182-deposed-leader-writes-after-pause.md).

Once the fence had [a stamp](D5-a-fence-has-an-owner.md), the case took the stamp's table, which it had never dropped, for a new one. It now drops that table too, and still demands that no table exists afterwards.
