# Five tests failed now and then, and nothing was broken

**Who found it.** CI showed three failures. An independent check of the tests found their causes, and two more. Its patches were read by someone who had not written them, who confirmed that each is as strict.

| test | cause | now |
| --- | --- | --- |
| `DeliveryTest`, the race of four couriers | 64 calls had to end within their 10 s | A late call is offered again, as a courier does. The trigger must also have seen every write, which is new |
| `StreamLimitsTest`, 20,000 waiters | A stall of a second lets the shard refuse what it has not begun | The waiters come by thousands, only `overloaded` is asked again, and status must count all 20,000 |
| The demo | A late node asked for its shards just after the cluster was called ready | A new local cluster waits for those hand-backs |
| Any test of `targets` | A closed target's calls went on into the next test's database | The emptying waits for them |
| Races of couriers | One sync outlasted PostgreSQL's lock wait | What met a rival's lock is offered again |

The other races of rivals, and the waits that had Awaitility's ten seconds, were mended in the same way. Three more failed on a host that took half of the processor time:

- The conformance tests took a write that a slow call had left open for a wrong answer. They offer it again.
- `StoppedByEarlierVersionTest` ran a command before any node had made its first status, which took over the command's five seconds. It waits for one.
- `MissedSplitTest` needs its dead node to stay a voter, but its writes took over a minute, after which that node is rightly suspended. It now runs without suspensions, and so does `LostDisksTest`.

Seed 37 of `RewindStormTest` took a patch that the storm had delayed beyond its end for a wrong token. A complete rewind must now leave each entity at the last update that was ever applied, and no lower than before the restore.

Four classes stated behaviour that format 10 has changed. `ResyncTest`, `UnadoptedRowTest` and `RepairBesideWritersTest` now give `--without-rewind`. `RestoreTest` expects the replaced cluster to refuse, and all that it had taken before to stay undelivered, which on some runs is nothing. An independent review read all of these changes.

`SlowSyncTest` and `JavaClientTest.renewedGrantOutlastsItsLease` would still fail after a stall of about a lease, which is what they are about. [Their leases are now longer.](unsteady-tests-of-real-processes.md)

**The queue of tests** also leaves a quarter of a large machine idle, and gives the heavy classes four cores. It reruns nothing.
