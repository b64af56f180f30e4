# YC4. Giving an update up cancelled a restore

**How it showed.** A database was restored while a rejected update was parked. After `resync` and `give-up`, a balance was 103 in place of 123, and a claim went to the old insurer. A further `resync` exited with 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** A resync leaves the restore of a row to the first queued part. If that was given up, its token vouched for the old row.

**Fix.** The next part restores the row in its place. If none follows directly, `give-up` is refused, and says what to do. A decision's state likewise goes with the first update that is not given up.

**What failed.** The queue does not keep the part that an update replaced, so the given-up update cannot restore the row itself.

**Cost.** In that state, a correction must be committed before the update is given up.

**Test.** `GivingUpARestoreTest`, and the case YC4.
