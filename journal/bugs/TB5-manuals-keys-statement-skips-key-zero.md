# TB5. The manual's `keys` skipped the keys below 1

**How it showed.** With the statement that the manual advised, an import ended without the rows -1 and 0.

**Who found it.** An independent check of the connectors.

**Cause.** Its first page began above 0.

**Fix.** The advised condition has no bound for the first page.

**Cost.** A department that copied the earlier advice must change its statement if it has such keys.

**Test.** `OwnReadsTest` runs the advised statement on both servers, and the case TB5.
