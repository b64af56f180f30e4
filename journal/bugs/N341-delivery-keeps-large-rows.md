# N341. A delivery kept all the rows that it was about to change in memory

**How it showed.** By reading the fix of D8. No node was seen to run out of memory by it.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** If a mapping has a column that must be compared before an update, such as one of `json`, a batch first read and kept all its rows. A batch is bounded by its new values, and the old ones may have megabytes each.

**Fix.** Those rows are fetched eight at a time, and only a digest of each such column is kept. On PostgreSQL it costs such a delivery a round trip for every eight rows. No format changed.

**Test.** `RowWriterTest`.

An independent check read the change, and found no fault. The digests are of the same text that was compared before.
