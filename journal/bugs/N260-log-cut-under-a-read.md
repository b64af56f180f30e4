# N260. A log that was cut during a read made the node open its replicas anew

**How it showed.** By reading. No running node has been seen to hit the moment.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** JRaft looks whether it has an entry, and then reads it without a lock. If a snapshot cut the entry off in between, it gave the replica up. All the node's replicas then went through the restart guard.

**Fix.** A cut first waits for the leader's reads that are under way, for at most 10 s. It costs each such read an uncontended lock, and a cut the time of one read. It uses two more of JRaft's private fields.
A learner that a sole voter begins to serve while it is still starting is not covered, and the old way out remains for that.

**Test.** `EntryReadsTest`, which stands in for JRaft, and the mutant `log-cut-under-a-read`.

An independent check read the fix and found no fault. `aRunningLeaderReadsThroughTheWatchedLog` was added later, with the mutant `leader-reads-unwatched-log`, and shows that a running JRaft reads through the watched log.
