# QK1. A resync lost charges that were still kept

**How it showed.** A database was restored from a dump, and the operator resynced before rewinding. Ten charges were listed as lost for good, although the nodes kept them.

**Who found it.** A review of the known issues, which then showed it on real processes.

**Cause.** A resync never looked at the kept updates, and several messages and pages sent operators to it first.

**Fix.** `resync`, and `reconcile` for a row that is behind, first ask the shards what a rewind would send. They refuse if that is anything, or if a silent node may keep what is missing. The messages and the manual put the rewind first. See [the decision](../rewind-before-repair.md).

**Cost.** Each resync first searches the kept updates, which can take minutes for a busy database.

**Test.** `RewindFirstTest`, `DatabaseRecoveryTest`, and the case QK1.
