# JB4. A trigger changed the ready-made table's value unnoticed

**How it showed.** A trigger kept a signed result, and its correction was called applied.

**Who found it.** A reading of the journal, and then an independent check.

**Cause.** Only the token was compared after the write.

**Fix.** The value is read back too, and must be the same JSON as the part. Comparing hashes would not do, since a column that was made `jsonb` spells it anew. The cost is that a trigger may no longer alter `value`.

**Test.** `ChangedRowTest`, `PipelineTest`, and the case JB4.
