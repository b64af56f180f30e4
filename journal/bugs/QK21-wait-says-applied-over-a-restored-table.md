# QK21. A wait said applied over a restored table

**How it showed.** A mapped table was restored without its fence. The row had no allergy, but the wait for penicillin said `applied`, and a lock that waited for the database was granted.

**Who found it.** A review of the known issues, which then showed it on real processes.

**Cause.** A wait read only the token, although the fence has a digest of the row beside it.

**Fix.** For mapped columns, and for own statements with a `read`, a wait reads the row with its token. If the row differs from the digest and from the part, the wait does not say `applied`, and the lock is not granted. With own statements it must also differ from what `read` gave after the write, and without such a read-back the token decides (SD6). A review had held this for impossible, since no sample proves a table. But a wait is about one entity, and reads just that. An event's effect has no digest, so a table of events that goes back alone still shows in no wait.

**Cost.** Such a wait reads a row in place of a token, and a call carries 16 to 256 of those in place of 1,000. That was not measured. A row that someone else has changed holds these waits until it is reconciled, as it holds the entity's next update.

**Test.** `AwaitedRowTest.aTokenIsNotEnoughForARowThatWentBackWithoutIt`, and the case QK21.
