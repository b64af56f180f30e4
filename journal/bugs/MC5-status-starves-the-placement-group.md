# MC5. Calls for the status starved the placement group, and an override left its imports

**How it showed.** In the plan `override` of the promise check, on overloaded processors, the command ran for 75 s and ended none of its imports. From then on every request asked nine databases for its rows. Those that waited for over 2 s were told that parts were unknown. Status said for a minute that the placement group had no leader.

**Who found it.** The promise check. The cause was found in its record, and in a dump of the leader's threads.

**Cause.** The group had a leader. Each status asks it for the charter, and each such call had the majority confirm that leader, one call after another on one thread.
The check asks five times in two seconds. Once a confirmation took longer than the gap between two calls, the line grew to its limit of 64, and each caller had given up before its turn. The command waited in that line for 20 s, and then left the imports to the operator.

**Fix.** All who ask before a look at the charter has begun share that look. A call now waits for two confirmations at most, and still gets a charter that was confirmed after it came.

**Cost.** None.

**Test.** `SharedRunsTest`, and the plan `override`.
