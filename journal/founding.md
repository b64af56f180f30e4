# Founding, and a node that lost its disk

**The problem.** A node with an empty folder is either about to found a cluster or has lost its disk. A founder may help elect the
first leader of an empty log; the other must not. A node that lost its disk should also return with no command, by taking the charter
from a peer. Those two race: while `init` goes from node to node, a later node can find the charter at an earlier one.

The options were weighed by argument, not by measurement.

| option | what goes wrong |
| --- | --- |
| Take the charter from any peer that has one | Nodes that `init` has not reached yet count as returning. With six nodes, a shard can be left with no founder |
| Take it only from a peer that has a leader | Kill all nodes and wipe one: the others wait for its answer under the restart guard, and it waits for their leader |
| Wait some seconds before taking it | A clock would decide who is a founder |
| **Two steps** | `init` gives every node the charter. Each opens its shards, and says *founded*, only once it has seen that all have it |

With two steps, "some node says founded" is exactly "there may be data". Before that, `init` may be repeated and nobody takes a charter
by itself. After it, `init` gives the charter to nobody, and an empty node takes it from a peer. The price is that founding needs every
node to be up, which the restart guard demands anyway.

**A damaged stamp.** The stamp alone says whose the shards beside it are. They might be another node's, with another node's votes, so
they are moved aside and rebuilt rather than trusted, and never deleted. This happens only once a peer has vouched for the node. A cluster
of one node has no such peer, and stays down until its stamp is put back.

`NodeStartTest` cuts an `init` short and damages a stamp, on real processes.
