# The new engine's network, and who leads

## The problem

Under SOFAJRaft each replica has two connections and two threads for each peer, and each leader sends heartbeats. That rules out hundreds of shards.
[Our own Raft](own-raft.md) sends nothing while a shard is idle. So the node must find out who is alive for all its shards at once, and must still keep out strangers,
replace dead connections, and notice a machine that was set back.

## Decisions

They were made by argument. No rejected option was built.

| decision | why, and what lost |
| --- | --- |
| **A node writes only to connections that it has dialled** | Nodes may have different numbers of loops, so there are no twins to pair, and nobody need decide who dials. Whatever is sent goes to an allowed host whose certificate names it. Two-way connections would let TCP's acknowledgements ride on replies, which was not measured |
| **A beat has a receipt, in bytes, for each connection** | A peer is alive while its receipts show that our beats arrive, so one rule proves both directions. The same receipts show a half-dead connection. Pings on each connection would wake every loop, and counting frames would take a large one on a slow link for silence |
| **Silence is counted in the node's own beats** | By the clock, a node that wakes from a pause would find all its peers dead |
| **A digest covers one loop, and goes on that loop's connection** | On the connection of the beats, a digest from just before an election could arrive after the new leader's first entries, and both followers would drop it |
| **Standing aside travels in the beat** | Followers hear of it at the next beat, though the sick node's loop or disk hangs. Raft then needs two words: a peer that is *heard* still answers the guard, and one that is *alive* takes part |
| **An echo trips the latch of a failed disk,** as before | `RaftReplica.wentBack` would keep the process's other memory. Opening anew trusts none of it |
| **While a peer is heard, no other process may speak in its name** | Replies no longer return on the caller's connection, so a running copy of a machine could otherwise push the real one's connections out |
| **Old entries go with the bulk, and a group's later ones follow until those have arrived** | Otherwise each new entry would overtake, be rejected, and have the window sent again. A leader reads no old entries while that connection is full |
| **A copy keeps a file only if the sender finds each part's SHA-256 equal** | Files of one name differ between replicas, and a crash may tear a draft. One rule so covers resuming, a new leader and a newer snapshot. A checksum for each file in the list would make the sender read everything before the first byte |
| **The sender of a copy remembers nothing** | Each request names the snapshot, the file and its time of writing, so a broken connection drops no reader |
| **Replicas stand in the charter's order when a leader is lost** | With random times a dead node's shards spread by chance. Handing them on afterwards would void their grants twice. A voter with a better log than the heir's stands at once |
| **The wished leader asks for its shard** | Only it knows that it is reached and warm, and its request proves that messages pass. A node has three requests under way at most |

## What was measured

Two transports in one process, on loopback, without TLS, on four cores of a busy machine, one run each. Processor time is that of both ends together.

| | |
| --- | --- |
| An entry of 1,000 bytes, alone in its turn | 60 µs |
| The same, 16 in a turn | 5.3 µs each |
| An idle pair with two loops each | 20 ms a second |
| A copy of 512 MiB | 1.2 s |
| The same, when the draft has it all already | 1.5 s |

So comparing saves the link and the writes, but no processor time.

Three real nodes with 24 shards and eight writers lost one node at a time. Its eight shards went four and four to the others, each in one election, after all of three kills, three planned stops and six pauses.
It had all eight back 3.2 to 3.7 s after a pause.

## What failed

**The first pauses spread the shards 14 to 10, and even 16 to 8,** mostly with split votes. Survivors notice a silence at different moments, so the heir's pre-vote may be refused, and is repeated after 50 ms.
But that timer was missing from what a replica tells its host, so an idle one slept until the next in line stood too. The scene had passed, since its stage ticks every replica all the time, and so had 20,000 seeds, which check no fairness. A scene now checks the time that is asked for.

**Judging health took a third of a core with 384 idle shards,** since every group was put to the same rules twenty times a second. Groups that nothing tells apart now share a verdict.

**A mutant survived the first test of strangers.** The test had answered one of the node's quiet connections, and taken its quiet for a refusal.

## The old engine's defects

| [listed](engine-acceptance.md) | now |
| --- | --- |
| `any-node-answers-the-guard` | `whoever-answers-is-the-peer` and `any-founding-is-a-peer` |
| `any-role-replicates` | `any-role-is-a-peer` |
| `copy-mixes-two-leaders-files` | `copy-trusts-name-and-size` and `lender-mixes-two-files` |
| `copy-asks-dropped-reader`, `late-heartbeat-ends-copy` | There is no reader, and a copy that ends leaves its draft. `CopyTest` breaks connections and kills the sender in mid-copy |
| `stuck-leader-goes-on` | `sick-replica-takes-part` |
| `conflicting-overrides-replicate` | `LivenessTest.nodesThatHaveMissedEachOthersOverridesCountAsDead`, with no mutant |
| `snapshot-part-unsynced` | `Copy` syncs each file and empties the draft after a failure. No test of the transport plants that yet |

## Left open

- A node answers only those whom one of its charters has named since it started. A new member waits until the charter has spread.
- The list of a snapshot's files must fit into 1 MiB, which is some 25,000 files.
- A loop whose turn lasts 350 ms counts as dead, even if its node is merely starved. No time follows the measured round trip.
