# AA2. Large rows stopped every wait

**How it showed.** Twelve locks waited for a healthy database with an empty queue, and all timed out. Their imported rows had 900 kB each.

**Who found it.** An independent check of the core against every promise.

**Cause.** Waits read up to 16 rows in one call, a target refuses a read of over 8 MiB, and the same call was made again for ever.

**Fix.** After a failure the next call asks for half as many rows, and after each success for one more. So one row that cannot be read does not hold up the others either.

**Cost.** After an outage, the first such reads take more calls.

**Test.** `AwaitedRowTest.rowsThatAreTooLargeForOneReadAreReadInSeveral`, and the case AA2.
