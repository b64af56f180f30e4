# SD6. A wait never ended behind a `read` that spelled the part anew

**How it showed.** A patient's last drug was stopped, which left an empty list and so no row. The update had arrived and nobody else wrote, but every wait timed out, and a lock that waited was never granted. A sorted list, or a time in another spelling, did the same.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of QK21 took a row that differs from the digest of its part for a changed one. But own statements may round, sort and leave out.

**Fix.** With own statements, the row must also differ from what the same `read` gave right after the write (`HeldRow.unlike_read_back`). Mapped columns are judged as before.

**Cost.** Where there is no such read-back, the token decides, and a wait does not notice a changed row. That is so with `unguarded`, and until an entity's next write after an upgrade or a change of `read`.

**Test.** `AwaitedRowTest.aTokenIsNotEnoughForARowThatWentBackWithoutIt`, `ReadGuardTest.aRowTellsAChangeFromWhatTheSameReadHasSpelledAnew`, and the case SD6.
