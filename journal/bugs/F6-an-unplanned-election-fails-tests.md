# F6. One unplanned election failed many tests

**How it showed.** With all of a test's processes stopped now and then for 0.6 s, as on a busy virtual machine, tests lost a grant or found another leader than they had assumed.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The tests were wrong. A stall of 350 ms rightly changes the leader and voids every grant, and they assumed that none happens.

**Fix.** The system property `fencepost.stall.patience.ms` is for tests, and is 0 otherwise, so a node behaves as before. While it is set, a follower waits that long before it asks for pre-votes against a leader
whose connection is still open, and a leader waits that much longer for its majority. A first election, a hand-over, and the election after a leader's death or stop are not delayed. No check, limit or workload changed.

- `TestCluster.outlastingStalls` sets it to 10 s for `ContentionTest`, `DamagedDiskTest`, `DatabaseListTest`, `DatabasePasswordTest`, `DeadPeerLogTest`, `FullDiskTest`, `HttpApiTest`, `ImportOutageTest`,
  `JavaClientTest`, `OperatorCommandsTest` and `RequestLimitsTest`, and through `DiskRig` for `PowerLossTest` and `SlowSyncTest`. None of these waits for an election against a living leader.
- In `node`, `Sites.found` sets it, and the first link that a test cuts clears it, so every planned election has the real timeouts. Two tests in `ReplicationTest`, three in `RebuildTest` and one in `MoveTest` set it again
  for a part in which no election is planned. So do `SlowSplitTest` and one test in `ReshapeTest`, which assume that a leads.

Torture, the benchmark, the failover tests and `SickNodeTest` keep the real timeouts throughout. So does the demo.

**The demo** commits its grants within milliseconds, and we took that for enough. Then one run of CI failed with `FENCED` in its second act. Its logs were lost, so a stall is only the likely cause.
The demo was a wrong application, since the manual says to lock again and redo the change. It now does, and `DemoTest` restarts the leader at that very line.

**Test.** The classes that had failed, run with all their processes stopped for 0.7 s every 3.7 s.
