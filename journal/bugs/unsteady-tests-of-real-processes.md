# Tests of real processes that a starved machine could fail

**How it showed.** CI refused three runs in a row, each over one unsteady test, on a host that took about a quarter of the processor time.

**Who found it.** A reading of every class of `cli`, `examples` and `monitoring`. None of the mistakes below was seen to fail a run: each needs a stall within a window of milliseconds, or a long one.

| cause | now |
| --- | --- |
| A status leaves out a node that takes a second to report, and a shard that is between leaders. Tests took that for an empty queue, or met an alarm that they had not caused | `WholeStatus` asks again for up to 10 s while a gap has no fault to explain it. A gap that stays is shown |
| In a cluster that tests share, a node that one test had restarted took its shards back during the next, and voided its grants | Each such test begins once the shards are back |
| An unplanned election forgets confirmations that are not logged yet, and a node that was called slow stays so for up to minutes | Eleven more classes, the secure cluster, the tour and the console outlast stalls. None of them waits for an election against a living leader |
| A restarted node reports on its shards before it takes an override | Five more tests wait until each node has opened the placement group |
| A node's first status may take longer than a command waits | A test's cluster has made one before the test begins |
| Three tests held a grant with a lease of 2 s for seconds | Their leases are longer. The test of renewals still sleeps for two leases |
| `SlowSyncTest` had 2 s to send its commit, and 1 s to see it unfinished | The lease is 5 s, and the syncs hang until the test has looked |
| `KeptInTheLogTest` cut the power before its last confirmations had to be logged | It first has a later entry saved |
| `EraseTest` looked only once for files that are written in the background | It waits for them |
| `DeadPeerLogTest` counted the loss of any connection at any time | It counts those of the dead node since its death |
| `ReplacementBacklogTest` had three minutes for 105,000 updates | It has them for each 15,000 |

The queue of tests now says for a failed job how long the host stole from its cores, and the tour prints the ends of its nodes' logs when it fails.

**Cost.** `JavaClientTest` takes 12 s longer, `SlowSyncTest` 3 s, and `KeptInTheLogTest` 2 s. The classes that outlast stalls no longer meet an election by chance. The tests of crashes, growth and fail-overs, and torture, keep the real time-outs.
