# Damage costs one replica, and not its node

**The problem.** A node that met damage while it ran stopped with exit code 70, and left the repair to its next start. With 24 shards on a node, one bad record moved every lead, and a node without a service manager stayed away. A sector that could not be read was worse: it counted as a failing disk, and [kept the node out for good](bugs/LB6-bad-sector-keeps-a-node-out-for-good.md).

## Options

Nothing here was timed. The choice rests on what each option disturbs.

| option | why, or why not |
| --- | --- |
| Trip the node's latch, so that all replicas open anew in the same process | It is two lines. But every shard moves, and the notes then vouch for nothing, so each replica waits for all its peers. Beside a dead node that stops all shards |
| Put an empty replica in its place at once | Damage in `state/` alone would throw a sound log away, and a sole replica would have nothing |
| Open the replica without a listener, as after an override, and load the snapshot afterwards | It would vote, and could win, before anything had checked its files |
| **Close the one replica, and open it as a start does** | Chosen. The checks of a start decide whether it is rebuilt, so there is no second set of rules |

The replica falls silent on the thread that found the damage. `Starts.closeIfDamaged` then waits for its last sync, has its owner drop the state, and files it among the replicas that have yet to be opened. It has forgotten nothing, so one that was sound needs no guard, and serves beside a dead node. A sole replica whose snapshot or log is damaged still stops its node, since nothing can replace it.

If the damage is thrown on the shard's own lane, the tasks behind it never run. The node then ends that reign, and drops its callers' connections once, so that nobody waits for an answer that cannot come.

## Reads that fail

Java gives no error number, and the text depends on the locale. So a bad sector is told by behaviour: the file opens, the read fails twice, and the probe passes after each try.

| file | a bad sector there |
| --- | --- |
| a snapshot | The replica is set aside and rebuilt, and the log names the file |
| `state/` | The replica opens anew. If RocksDB meets it while compacting, it reports a failed write, and all replicas open anew |
| the node's log | It reads as zeros, which the log already treats as damage (`PatchyDisk`). Two separate gaps in one file could take a last batch and its copy, so they set the whole log aside |
| the notes of borders and tokens, the lineage, an override's copies | Each counts as it does with a flipped bit |
