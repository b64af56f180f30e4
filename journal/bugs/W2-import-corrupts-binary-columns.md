# W2. Import corrupted binary columns on MariaDB

**How it showed.** A BLOB `FFD8FFE0` became `EFBFBDEFBFBD` after an increment of another field. `database check` and `verify` found nothing wrong.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The driver read the bytes as UTF-8, and each update writes every mapped column back.

**Fix.** Only types that are known to survive may be mapped, the server converts the values, and each write is read back ([column
types](../column-types.md)). That costs one more query for each round of a batch, and a trigger may no longer alter a mapped column.

**Test.** `ColumnTypesTest`, `MappedColumnsTest`, and the mutant `bytes-read-as-text`. The case `W2-binary-column` says `gone`: the photo is as it
was.
