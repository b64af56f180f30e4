# AB4. A full partition of history parked every update

**How it showed.** Once the last partition of a versioned table's history was past its interval, MariaDB stored each change with warning 4114, and each was parked. So was a procedure that signalled a warning with the number 1000.

**Who found it.** An independent tester of the connectors.

**Cause.** Since [YB7](WA2-lax-procedure-cuts-a-value.md), every warning in the server's range rejects an update unless it is listed as harmless.

**Fix.** 4114 is listed, and the range begins at 1004, since the first four numbers are no warnings about a value.

**What was rejected.** Listing the harmful warnings again. A gap in that list alters a value unseen, as in YB7. A gap in this one parks an update with the server's words, and loses nothing. So other harmless warnings may still park one.

**Cost.** None.

**Test.** `SilentChangesTest`, and the case AB4.
