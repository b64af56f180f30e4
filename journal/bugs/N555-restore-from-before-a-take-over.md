# N555. The guide had no whole way back from a backup older than a take-over

**How it showed.** Such a backup brings the old cluster's stamp back. The database is then down, and `take-over` refuses it once it has a backlog or its import has ended. Nothing is lost, since its updates are kept.

**Who found it.** An independent tester of the operator's tools, by reading.

**Cause.** The refusal is right. The guide said to empty the tables and take the fence over, but not which tables, nor that a resync must follow.

**Fix.** [The guide](../../docs/recovery.md#a-fence-is-anothers) has the steps, and the code is unchanged. They need the mapped table to be emptied, so its unmapped columns must be put back by hand.

**Test.** The case N555 follows the steps on PostgreSQL.
