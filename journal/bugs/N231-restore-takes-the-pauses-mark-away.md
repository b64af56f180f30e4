# N231. A restore took the mark of a pause away, and a deposed leader then wrote

**How it showed.** A leader was frozen with an update in its queue. Another was elected, the database was paused, and a restore brought back the stamp from before the pause. The old leader woke, and wrote the update before it learnt that it was deposed.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** [The mark of a pause](N182-deposed-leader-writes-after-pause.md) lies in the database, and so goes back with it. A database that could not be reached during `pause` has none either.

**Fix.** A leader whose majority has not answered it for a second calls no database until a round has confirmed it (`WaryDatabases`). So the mark covers a short absence, and this rule a long one.
It costs nothing while the majority answers. The rule goes by the node's monotonic clock, so it misses a machine whose clock stood still too. The fence still judges such a write as it does any other.

**Test.** `WaryDatabasesTest`, and `lab/cases/run N231`. Mutant: `woken-leader-delivers`.

An independent check froze the leader in the middle of a batch instead, and that batch went on: see [N310](N310-frozen-batch-goes-on-after-a-restore.md). [N420](N420-pause-rested-on-a-clock.md) has since removed the reliance on the clock.
