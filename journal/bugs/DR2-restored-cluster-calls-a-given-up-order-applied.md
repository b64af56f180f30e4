# DR2. A restored cluster calls a given-up order applied

**How it showed.** An order was rejected, backed up and then given up. After a restore its wait said `applied`, and a lock with `wait_for` was granted.

**Who found it.** A review of the design predicted it, and an independent check showed it.

**Cause.** A token alone passed for a delivery, but a give-up delivers a token too.

**The fix.** A database that has an update's token now says what its fence knows of give-ups. An update from the backup is listed as given up if the fence shows that. If it was parked in the backup, and the fence cannot show that it ran, it is listed as unsure.

**Cost.** Such a loss holds locks with `wait_for` back until it is accepted. An update that was rejected only after the backup is [RS2](RS2-restore-calls-a-later-give-up-applied.md).

**Test.** The case DR2. Also `EarlierOffersTest`.
