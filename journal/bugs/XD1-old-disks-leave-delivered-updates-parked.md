# XD1. Old disks leave delivered updates parked

**How it showed.** A node started on a copy that had an update queued. The override, the import and `reconcile --all` exited 0, but the entity's next update was held back.

**Who found it.** A run of the recovery procedures under load.

**Cause.** The import adopted the row with its token, so the entity seemed to be in step while its old update was parked as ahead.

**The fix.** An entity is ahead for as long as an update is parked below that token.

**Cost.** Those updates are listed as passed over, though the database may have had them. One that is parked only after the command has looked needs a second run.

**Test.** The case XD1. Also `PairTest`.
