# TB7. A deletion passed over a row that was replaced

**How it showed.** A job deleted and inserted a row while the part's deletion waited for its lock. The deletion was called applied, and the row stayed.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL showed the locking read neither row, and only rows that it had shown were read back.

**Fix.** Every deleted key is read back, and the deletion is parked if a row is there. That costs one queued query.

**Test.** `FirstWriteTest`, and the case TB7.
