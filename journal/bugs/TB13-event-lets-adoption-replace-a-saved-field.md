# TB13. An event let an adoption replace a saved field

**How it showed.** `--adopt-columns` rightly left patients whose part and row disagreed. After a charge each, a second run replaced all ten saved allergies with the column's default.

**Who found it.** An independent check of the connectors.

**Cause.** The event renewed the digest, which then named the new column. So the column counted as changed since Fencepost wrote it.

**Fix.** A digest notes such a column under the complement of its name's hash. It is guarded as before, but does not count as written.

**Cost.** None. An earlier version takes that note for a column that is no longer mapped.

**Test.** `ChangedRowTest`, in `aRenewedDigestGuardsANewColumnButDoesNotCallItWritten`, and the case TB13.
