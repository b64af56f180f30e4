# The list of databases

The list was fixed at founding, and much had come to rely on that: a reign's couriers, budgets and map of names, a node's
connections and fetcher threads, the parts in every record, and receipts. A hospital adds, moves and retires databases, and cannot stop for it.

## A new list is a new reign

The charter holds the list and a version. A leader whose node has heard of a version above its log's begins a new reign, whose first
record carries the list. Replay takes it only if the version is higher.

The other way was an ordinary log record within a reign. It would keep grants, but each part of a reign would have to cope with a
database that vanishes under it: a commit between its check and its replay, a patch on a worker, a courier's batch in flight. Ending a
reign already deals with all of those, and the simulator has tried that for a long time. So the other was not built.

One rule then covers the awkward cases, with no code for any of them. A leader with an old charter proposes an old list, which replay
ignores. A split's child inherits the list, and its own leader brings it up to date. A replica that was down, or was just moved,
gets it from the log or a snapshot. A queue stays with its id, which is never used again, so a shard may skip versions.

The price is that grants are void, and a pause in which requests wait as they do for a split. With three nodes and twelve HTTP callers making
about 2,000 patches a second, on a shared and busy 32-core machine, every one of 34,000 patches during seven such commands was answered 200.
The slowest of each took 59, 177, 189, 27, 35, 23 and 25 ms, against 26 and 22 ms with no command. The two high figures were not explained.
It has not been measured at the peak.

## An empty queue can fill again

"Look at the backlog, then remove" loses an update that is saved in between, and under traffic there always is one. Placement cannot
check either, since only shards know their queues. Having each shard refuse by itself would leave a database half removed.

So removal is two changes. The first marks the database *closed*: no update may name it, and its couriers go on. A shard that reports that list and an
empty queue will stay empty. When all have, the second removes it. That wish names the version in which the database last changed, so it
fails if someone has opened it meanwhile. A silent shard reports nothing, and so blocks the removal.

## What is left of a removed database

- **Parts.** Rewriting nine million records during replay was out of the question. They are left out when a record is read, at the one place that
  reads them, so they also stop counting towards a record's 8 MiB. The bytes stay.
- **Receipts** name their parts, and the name may by then be another database's. Each queue notes the token ceiling at which it was added, and a
  part of an update at or below that is left out. This needed no change to receipts.
- **The backlog** goes with one range deletion. But RocksDB frees files only when it compacts, and the last snapshot holds links to them. So a replica
  compacts that range in the background and then takes a snapshot. With 9,000 updates of 60 kB pending, a node's folder went from 1,577 to 1,108 MiB within three
  seconds. 543 MB of tables remained, which is the size of those patches' receipts. They go at their usual time.
- **Connections** are closed once neither the charter nor a shard that the node leads lists them. The charter alone would not do, since a log may be ahead of it.

## Checks

`check` runs on every node, on connections of its own, since a pool that is already open would hide a password file that has gone missing.
A shared fence table is refused by comparing addresses, which misses a host's second name. Requiring a new database to be empty catches
that once the table is in use, and also the worse mistake: adding a table full of patients without `--import`, so that the first update overwrites one.

Making a target can throw for options that no server could accept. Listed with `--force`, such a database would have stopped every node, at
every start. This was seen by reading, before any test met it. A description now counts as checked only once a target has been made from it.

## Tests

`RelistingTest` adds changes of the list to the simulator's storms, splits and moves, with nodes that hear of them late or never.
3,000 seeds broke no rule (`-Drelisting.seeds=3000`). It is apart from `simulate`, so that the seeds which once found bugs keep their stories.
It changes the addresses of busy databases, but adds and removes only idle ones. Removing a busy one is tried by the two `DatabaseListTest`s.
