# Races in tests that were found by reading

**How it showed.** Most of these were never seen to fail. Each could fail a run now and then although the product had done nothing wrong.

**Cause and fix.** In each, the test assumed an order that nothing ensured. No check was loosened, and the product pays nothing.

| test | what it assumed | what it does now |
| --- | --- | --- |
| `RealDatabaseRunsTest`, seed 1 | that a cold cluster delivers within 3 s of its only trap | A trap waits up to 15 s for a database's very first delivery. One that would have caught a delivery before strikes at the same moment |
| `ParkingTest` | that a confirmation is in the log 2 s after it came | It still waits that long, and then saves an entry in the same shard, which the log orders after it |
| `SnapshotTest` | that 4,000 updates outlast the 2 s for which a leader keeps its log for a silent follower | It also waits for two more snapshots on each living node |
| `ClusterCommandTest` | that no other test takes its ports while its cluster is down | It claims a block itself, and passes a port inside it. Another test still passes `--port=0` |
| `MissedSplitTest`, `LostDisksTest`, `UnadoptedRowTest` | that a follower has the latest entry, before the other two disks go | They wait for its committed index |
| `DatabaseListTest` | that a queue is up as soon as it is resumed. `remove` rightly refuses one that is catching up | It waits for the state `up` |
| `DatabaseListTest` | that the question is the first thing on stderr. Netty warns there on a machine with no hardware address | It reads as far as the question's words |
| `DatabasePasswordTest` | that the new pool has connected by the time that the old one has delivered | It waits for a session |
| `ParkingTest`, `DatabaseListTest`, `BacklogTest`, `DatabasePasswordTest`, `UnadoptedRowTest` | that `pending` counts every shard | They wait for a complete status |
| `DamagedDiskTest` | that the node is not replacing the snapshot whose files it walks | It pauses the node meanwhile, which changes no leader (F6) |
| `DirectoryTest` | that the first question does not time out | Every question before the charter came must name version 0, and every later one 5 |
| `OutageTest`, the frozen server | that it freezes the server within a trigger's sleep of 1 s | The trigger sleeps until the test lets it go on |
| `OutageTest`, the deadlock | that it closes the circle before PostgreSQL's only look, after 1 s | The courier is held until the rival waits, and so closes the circle itself |
| `SlowCopyTest`, which did fail on a crowded machine | that the leader sees progress every second. But it saw none in a copy's first second, which is two of the test's own pauses, and so rightly gave up its log | The pause is 1 s and the leader's patience 3.5 s. The copy still outlasts that twice over, as the mutant `log-cut-under-slow-copy` needs |
| `StoreReadingTest`, which failed there too | that its set-up can write 30,000 rows in one call of 5 s | It writes the same rows a thousand at a time |
| `StoreReadingTest`, which failed twice more | that the first call of a cold JVM ends within those 5 s, which the client does not promise | Its set-up repeats a batch that timed out. The store applies it once, as the test goes on to check |
| `SickNodeTest` | that the line it wants is in the log's last 4,000 bytes, which a trace can fill, and so can an earlier test's line | It reads all that was logged in this test, and nothing earlier |
| the TypeScript tests' lone node | that two free ports, asked for in turn, differ | It holds both at once |

`DatabaseServer` already claims its port for as long as it exists.

**Test.** The tests themselves.

An independent check read each of these changes, and those of F4, F5 and F6, and found no check loosened. `SlowCopyTest` and `SlowSplitTest` still catch their mutants.

**Later.** `PlacementTest.aSplitWhoseChildCannotBeElectedDoesNotHoldUpTheRepairOfItsParent` gives n1 a forged, later charter, and assumed that n0 goes on leading the parent. On a crowded machine a stall made n1 the leader. It then rightly refused a step of an earlier charter, and rightly kept the lead while a voter was down. The test's leaders now outlast a stall (F6). Its checks and limits are the same.

**Not explained.** `StoreCommandTest.crashesUnderLoadLoseNothingAnsweredAndLeaveNoFilesBehind` has twice missed its 700 batches in a minute, both times on a machine with seven or more busy threads for each core. Either the store was that slow, or one call passed its 5 s deadline and ended the load unseen. The test now fails at once, with the load's own error, if the load ends early. Its limits are the same. `StoreConformanceTest.takesTheLargestKeysTokensAndValues` once passed that deadline on such a machine too, and is unchanged.

An independent check read the later changes to `StoreReadingTest` and `StoreCommandTest`, and the longer waits before an override in `TestCluster` and `UnadoptedRowTest`. It found no check loosened. The change to `StoreCommandTest` cures nothing: a call that passes its 5 s still fails it.

**A crowded start.** That same test took 71 s in a run of the whole suite that passed, because the tests of `cli` began beside three other modules, and the machine was crowded for the first minutes. `cli` now runs after the others, by itself. No test has changed.

**In the promise check.** Its Java caller once marked a call as "hung" 82 microseconds after it began, which broke P32 in the plan `rivals` (seed 107). As it exited, it waited only for an instant with no open call, and a thread that had already passed the test of `running` then began one. It now waits for its threads to end too, within the same 40 s. The plan has since been clean, in one run with seed 141.

**Two that failed a run of CI.** Neither was reproduced, so both causes come from reading.

- `GrowthTest` read 142 from a counter of 143. Its first read was made before it had joined the thread that counts, which might still be in its last round. It now joins that first.
- `ParkingTest` found the alarm in status, and then in no node's metrics. The alarm is in the log, but only a leader has the series, and after a restart the first leader hands the shard on. It now waits for that hand-over, and judges one reading that has both shards.
