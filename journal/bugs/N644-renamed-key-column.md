# N644. A key column could not be renamed

**How it showed.** The documented step for a renamed column was refused for the key column. With `--force`, deletions and verify failed.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** The queries used the new name for the table of deleted keys too, whose column still had the old one.

**Fix.** They ask that table for its column's name, so they need no right to alter it. Where Fencepost has that right, [the column is renamed as well](N627-key-column-is-altered.md).

**Test.** `KeyColumnTest.aRenamedKeyColumnNeedsOnlyItsNewMapping`, the mutant `deleted-keys-go-by-the-new-name`, and the case N644.
