# N71. A new client's first patch is too old

**How it showed.** By reading: a new client dated its first patch 0, which a cluster older than 12 minutes calls `TOO_OLD`. If that copy's connection broke, the
call ended at once as unknown. A node's first patch without a key was dated likewise.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Only the answer to a patch told the log's time.

**Fix.** The map that a client gets as it connects has the log times of that node's replicas, and a node uses its own. This adds a field to `ClusterMap`, which
older versions ignore.

**Test.** `OutcomeTest.firstPatchIsDatedByTheNodeThatTheClientConnectedTo` and `CopiesTest.theFirstPatchIsDatedByThisNodesOwnReplicas`.

An independent check read the fix for ways round it, saw its test fail without it, and found nothing.
