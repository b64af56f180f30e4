# S8. A read stopped a node

**How it showed.** After three rounds of adding, writing and removing a database, a read of one record stopped its node as damaged.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Records kept the parts of removed databases, and one passed the 16 MiB that a row's place can describe.

**Fix.** Folding drops those parts, and the cleaner prunes them from idle records ([requests that stopped nodes](../request-limits.md#hidden-parts)). A
shard that has ever lost a database reads its files once more after each start, in the background. Other requests that stop a node were found later,
and have entries of their own or are among [the known issues](../../README.md#known-issues).

**Test.** `HarmlessRequestsTest.aRecordDoesNotGrowByThePartsOfRemovedDatabases`, `RequestLimitsTest`, `PruningTest`, and the mutant
`removed-parts-kept`. It has no case.
