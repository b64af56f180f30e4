# N443. The alarm for another value hid that a database went back in time

**How it showed.** A restored database had one row written by hand under a parked token. After the retry, status no longer said that the database went back in time, but only that it had such a token.

**Who found it.** A developer, when `DatabaseRecoveryTest` failed after the fix of [N440](N440-lost-token-is-drawn-again.md).

**Cause.** A queue has one alarm, and the one that N440 added replaced it.

**Fix.** An alarm that stands is kept, and gets a later time, so that only a later comparison clears it. It costs nothing.

**Test.** `DatabaseRecoveryTest.aDatabaseRestoredFromAnOldCopyIsReportedAndCanBePutRight`, which is unchanged.
