# Events

## The problem

A trial on normalised tables kept each department's newest charge in its part, for the `write` statement to book. A patch of another field ran that statement again,
so changing a patient's insurer charged them again. Keeping the whole list in the part costs the history's bytes with every update.

## What the record keeps

A database takes an update only if `previous` is its own token. So an update with only events must advance the record's token for that database, and leave its value.

| option | why not, or why |
| --- | --- |
| Log the unchanged value again | It needs no new rule, but an event would cost its part's bytes, and a patch would have to copy them |
| A flag on the stored part that says "keeps the value" | The record files drop a value once a later part of its database exists. Every merge, fold and cleaner would have to know the flag, and one that did not would lose the value |
| **A stored part of its own, under the database's id with the top bit set** | The files' one rule, that a later part replaces an earlier one of the same id, is right for it as it stands. Readers join the two (`EventTokens`) |

Only the last was built. It also keeps the token that came with the value, which turned out to be needed: without it, an entity that has had only events looks deleted,
and a resync would have run the department's `delete`, and so removed the very rows that the events made.

In a batch, such an update is a `TOKEN_ONLY` write with events. That kind existed for updates that are given up, so no fence's SQL changed. The price is a name:
with the ready-made table, these tokens lie in `fencepost_parts_given_up`. Putting them into the part's own row would have fired the department's triggers with an unchanged part, which is the bug over again.

## Order within a transaction

Writing all parts and then all events is cheapest, and wrong: an event of one update would run after the next update had changed or deleted its row. So a transaction has stages (`EventStages`).
An entity whose updates each have a part and events takes a stage for each, and so does every such update of a batch in the order of commits.

## Nothing older drops an event

Nodes and stores discard the protobuf fields that they do not know. A format gate covers only replay. An old leader under a new client would have saved the part and dropped the event.
Asking each node for its version first leaves a gap, since a node can be replaced behind an address. So the message itself is one that an old reader refuses:
a new case of the request's `oneof`, and a new method of the store. A new node refuses events in the old cases, so that no program can come to rely on them.

I forgot the roles of the store's new method, so with TLS it was denied to all. `StoreTlsTest` calls every method, and I had not run it.

## Repairs

Every repair was one write that goes past queued updates, on the ground that a later state replaces them. For events there were three options.

| option | result |
| --- | --- |
| Refuse to go past an update with events | Right for a conflict, and kept there. For a changed or unadopted row it leaves no way to keep the row |
| Deliver the events one update at a time, and then the decision | After the first step the row no longer shows why it was parked, so a command that is cut short cannot be resumed |
| **The one write carries them** | It is atomic. It must name the token that was read, or a courier could deliver some of the same events in between |

A database that is ahead of a queued update may have had that update in a past that the cluster has lost. Its events are not run, since a second charge is worse than one that is listed as missing.

## What they cost

Three nodes on JRaft, one stand-in store and the Java client shared four cores of a busy machine. Each run made 50,000 updates at 5,000 a second, on 50,000 entities with skewed keys.
The four kinds took turns five times, and the table has the last three, after the warm-up. CPU time is from `/proc`, and the bytes are all that crossed the loopback, headers and the grant's record included.

| each update has | CPU of the three nodes | CPU of the store | bytes |
| --- | --- | --- | --- |
| a part of 200 bytes | 514 to 533 µs | 37 to 40 µs | 1,601 to 1,685 |
| that part, and two events of 100 bytes | 522 to 528 µs | 38 to 52 µs | 2,480 to 2,553 |
| a part of 400 bytes | 507 to 557 µs | 36 to 62 µs | 2,515 to 2,612 |
| only the two events | 525 to 537 µs | 38 to 43 µs | 1,838 to 1,887 |

An event crosses four links, and adds about 110 bytes to each. The nodes' CPU shows no difference, but that says little: at this rate it is nearly all the fixed cost of rounds, and the runs differ by 4%.
The peak's p99 with events was not measured here.
