# QF4. Idle connections made all nodes take their disks for failed

**How it showed.** With a limit of 4,096 open files, as many idle connections made all three nodes close their replicas, and other clients' updates failed.

**Who found it.** An independent check of the limits.

**Cause.** The most connections followed from the heap alone. The next file that a node opened failed, which looks like a failed disk. Each client connects to every node, so all reached that point together.

**Fix.** `ConnectionLimit` also gives callers no more than half of the files that the process may open. The ports for health and for peers already took 256 strangers at most.

**Cost.** A node with a limit below 65,536 files takes fewer connections than before.

**Test.** `ConnectionLimitTest`, and the case QF4.
