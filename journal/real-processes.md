# Testing on real processes

The demo, the benchmark, the torture run and the command's tests all need the same thing: a cluster
that can be killed, frozen and wiped, and that never outlives whoever started it. Nodes inside one
JVM would start sooner, but cannot be given SIGKILL or SIGSTOP, and share a heap and a clock.
`LocalCluster` therefore starts the very commands that an operator would.

## Choices

| problem | options | chosen, and why |
| --- | --- | --- |
| A test's JVM is killed, and leaves 31 processes behind | a shutdown hook; a pipe that each child watches; the kernel's parent-death signal | The signal, through `setpriv`. A hook does not run on SIGKILL, a frozen child reads no pipe, and production code needs no switch. The signal follows the parent *thread*, so one thread that never ends starts every child |
| Is that pid still our node? | `ProcessHandle`; the pid with its start time from `/proc` | `/proc`. In a container nobody may collect an orphan, which then looks alive for ever. A process counts as gone only when its last thread is, because until then it holds its ports and file locks |
| Two runs choose the same ports | port 0; probe and hope; claim a block | A block, claimed by listening on one spare port of it. A node must find its port again after a restart, so blocks also lie below the range of outgoing connections |
| A script starts three nodes at once | state in memory; `cluster.json` under a file lock | The file is the only record, and is replaced atomically |
| A rebuild while a cluster runs | run from `target/`; a folder for each version of the sources | A folder named by the sources' hash, deleted once no process uses it. The JVM opens jars lazily, so overwriting one can break a node minutes later |

These were settled by reasoning rather than by trial, and then checked: after SIGKILL of the demo all
seven of its processes were dead within a second, three `cluster start` at once all reached
`cluster.json`, and a rebuild left a running cluster's jars in place.

## A test that would have proved nothing

The rule that the system exists for is that a lease which runs out while its commit is being synced
does not free the lock. The first plan was to stretch the sync by freezing both followers. But then
no majority can confirm the next grant either, so the waiter waits even if the rule is broken.

`SlowSyncTest` holds the disks' syncs instead, until 2 s past a lease of 5 s, and leaves the network
alone. To see that it can fail, we deleted the one line that stops the lease at a commit. The test
failed as it should: the waiter had its grant while the commit was still being synced.

For the same reason `SnapshotTest` rebuilds all three nodes in turn, with a database down
throughout. With only one rebuilt, the other two would hide whatever its snapshot had left out.

## Cost

One run each, on a 32-core machine that was busy with other work:

| | |
| --- | --- |
| `./fencepost --version`, already built | 0.4 s |
| `cluster up`, 3 nodes and 5 stores | 8.5 s |
| `demo` | 44 s |
| `demo`, held to 2 cores, on Java 25 | 105 s |
