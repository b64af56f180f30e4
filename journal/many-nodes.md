# Clients times shards

## The problem

Twelve nodes had [collapsed on separate machines](engine-on-separate-machines.md#twelve-nodes-collapsed), and 24 did when one died. Two fixes had ended the first collapse, but they were on a branch that was lost.
With 6,000 clients and 192 shards, whatever a client does for each shard or each node happens a million times.

## What grows, and what bounds it

| a client's | grew with | now |
| --- | --- | --- |
| paces and watches of the network | shards. Each saw less than a call a second, which is too few to notice a queue | one for each node |
| questions for the whole map, when a node is silent for a second | nodes times shards: two maps a second for each silent node | two maps a second in all |
| probes for leaders in an outage | nodes | one a second in all |
| dials to a node that is starting | the length of its start | one |
| dials to a node that is dead | | as before: seven in the first 2.5 s, and then one in 1 to 2 s |
| sockets | nodes | as before: one for each node, so a node has one for each client |
| routes | shards | as before. One that has no calls sends nothing |

Fewer sockets would need nodes that pass requests on, which costs a further hop for every update. That was not built.

A node also no longer blames a database that it misses, unless a peer misses nothing that it reaches itself. On a full network every node misses some database.

## As processes

`lab/scale/census` ran `growth-12-nodes.json` and `growth-24-nodes.json` on a virtual machine of 32 cores, once each, at far lower rates and with shorter times. The data was in memory, each node was told that it had two cores, and only the JVM's first compiler ran.
One node was killed for 8 s. No answer was wrong.

| | 12 nodes, 3,000 clients, 20,000 a second | 24 nodes, 6,000 clients, 15,000 a second |
| --- | --- | --- |
| a node's sockets and files | 3,702 | 7,744 |
| dials a second, with all nodes up | 0 | 350 to 4,500 |
| dials a second, with one dead | 3,800, falling to 2,100 | |
| connections accepted at its return | 3,400 | |
| reigns begun, where the least is 112 and 208 | 112 | 368 |
| longest without service | 1.0 s | 16.7 s |
| the nodes' cores, and their time for an update | 19, and 0.95 ms | 22, and 2.2 ms |
| failed | 85 of 960,000 | a third |

The twelve had a p99 of about 1 s throughout. Their failures were time-outs, which we guess were of the busiest entity.
**The 24 filled the machine before the fault,** since a node that gets 600 updates a second batches nothing. Their goodput then fell from 12,000 to 3,200 a second, so a lasting lack of processors still does more harm there than on three nodes. Its cause was not found.

## The questions that only separate machines can answer

1. Do 12 nodes carry 200,000 updates a second, and 24 carry 400,000, through a death and a return? One machine has a tenth of the cores for that.
2. Do the network's packets run out first, and does the pace for each node then hold the goodput? Loopback drops nothing.
3. Is each doubling worth 1.7 times?
