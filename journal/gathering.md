# Gathering the deliveries of a node's shards

## The problem

Each shard has a courier for each database, and each courier sent a mark and a batch ten times a second, on a beat of its own. With three shards and 28 databases that is 840 batches a second.
With 24 shards it would be 6,720, and a prototype with 384 made 71,000. Each is a transaction and a sync. Every leader also woke 200 times a second, with or without work.

## What was built

| piece | job |
| --- | --- |
| `Beat` | Moments that recur by the wall clock, so that all of a node's couriers for one database fall due together. A wrong clock costs only the sharing |
| `Gatherer` | Waits 2 ms, makes one call of what has come, and shares out the answers. It does the same for the reads that look for a restored database. `MarkGatherer` waits likewise |
| `Pulse` | Runs a reign's couriers every 5 ms while it has work, and otherwise once a second |

Only batches that have had no trouble are gathered, so that a repeat or a retry still holds up no other. Two batches that name the same entity never share a call.
A database that gets fewer than 20 writes a second from a node is not kept waiting for the beat.

## What lost

These were decided by argument, and not built.

| option | why not |
| --- | --- |
| Couriers offer at once, and the gatherer keeps the beat | An update that comes just after its courier has offered waits for two beats |
| The gatherer calls the couriers when a beat is due | It would know when all have answered, and need no 2 ms. But the beat would leave `core`, and the simulator with it |
| One courier for each node and database | Its queues belong to several threads, and end with different reigns |

## What it costs

A batch waits 2 ms for its mark's company, and 2 ms for its own. The shards of one call share its fate: if it fails, each offers its part again alone.

## A wrong guess

That gathering the calls was enough for the marks. A stand-in store answered each with the marks of all shards. With 384 shards and 570 updates a second, parsing those took the nodes 0.55 cores.
It now answers with those that were asked about, as the JDBC targets do.

An idle leader still logs one entry a second, by which receipts expire, so an idle shard is not yet silent.
