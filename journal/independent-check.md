# An independent check

The harness was written by people who know the code, and may share its blind spots. So a second
checker was written from the documents and `--help` alone: [checker/](../checker/README.md), which
lists each promise and how it is checked. It was run on separate machines, with real power loss.

**No update was lost, repeated, reordered or read stale, and no cut-off node granted, saved or read
anything. One promise failed: the age of a backlog is understated after the whole cluster was down.**

## The runs

Five virtual machines: three nodes and the stores' machine of 4 cores each, and 8 cores for 252 HTTP
clients. Round trips took 0.8 to 1.7 ms and a sync 0.7 to 1.2 ms (medians). Their traffic is tunnelled
on the same cores, and their processors vary, so the rates say little about speed. In run 1 the nodes
were 79 to 95% busy when sampled. A power loss discards every unsynced write.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| commit | `a7f2ffb` | `a899a31` | `451e228` |
| seconds, seed | 520, 1 | 380, 2 | 160, 3 |
| requests | 3,462,476 | 1,866,136 | 662,276 |
| writes saved | 1,586,385 | 819,175 | 302,376 |
| writes refused | 44,512 | 29,481 | 9,657 |
| writes left unknown: applied, not applied | 215, 833 | 197, 794 | 46, 86 |
| copies sent again | 117,973 | 100,453 | 19,139 |
| rows that the databases applied | 3,172,332 | 1,638,770 | 605,365 |
| requests to a cut-off node | 5,559 | 1,097 | 2,518 |
| lag reports compared with a proven backlog | 323 | 512 | 0 |
| most writes saved in a second | 7,483 | 3,909 | 5,800 |
| violations | none | **121 `oldest_ms understated`** | none |

- **Run 1**, a fault at a time: kill; pause; a node cut off both ways, outwards only and inwards only;
  one link cut; all links cut; power loss of one node, of all three, of the stores, and of all four
  machines; a database down for 30 s; an empty disk. Twice, a node came back (on an old disk, then on an
  empty one) able to reach only a peer that had missed the latest writes. Rightly, the two served nothing.
- **Run 2**, overlapping faults on disks capped at 1,500 operations a second: clocks 25 hours ahead and
  an hour behind; four power losses of all nodes, one with a database down and one ending on an old disk;
  power loss of the stores during catch-up, and of a node 7 s into rebuilding; a partition while the
  majority's link lost packets; a frozen leader that woke cut off; frozen stores; SIGTERM.
- **Run 3**: partitions of 12 to 14 s, a pause and a power loss, with more patient clients.

A mistake of the checker's own: in runs 1 and 2 its clients gave up after 3 s, which is just how long a
node waits for an election. They never saw a 504, and would have missed a late wrong answer from a
cut-off node. They now wait 6 s, and run 3 was added to look there. It saw 866 of them, and
nothing wrong. It does not repeat run 2, so finding 1 stands until run 2 passes on a fixed build.

## Findings

**1. `oldest_ms` leaves out time without a leader (promise 3).** In run 2, `billing` was killed at
135 s, and all nodes lost power at 165 s and served again from about 174 s. Every node then said
`"complete": true` with too small an age, and stayed wrong until the backlog had drained:

| second of the run | `billing` down for | `oldest_ms` |
| --- | --- | --- |
| 162.8 | 27.5 s | 27,590 |
| 173.9 | 38.6 s | 30,544 |
| 194.4 | 59.1 s | 49,352 |

`pending` was never too low. The age seems to be in the log's own time, which stands still without a
leader. That is right for receipts, but after a night without power a backlog would look minutes old.
No document says what `oldest_ms` counts.

**2. A node that is catching up is reported `unreachable`, even by itself.** In run 1, nodes on an old
or empty disk said so of themselves in `/v1/status` for 15, 10 and 20 s, each answer taking just over
1 s. After the last power loss, a node listed all three as `unreachable`, itself included. That is when an operator needs
`catching_up` and how far it is.

**3. Handing a shard back to a rebuilt node stops it for up to 2 s.** In run 1, 18 s after the last
repair, a node won shard 2 at 17:33:12.953, and logged `Serving shard 2` at 17:33:14.769. Saved writes
fell from 4,729 a second to 9 and 47. Shard 1 later did the same for 1.5 s. It looks as if the new
leader is chosen while it still has log to replay.

**4. One slow recovery.** After all links were restored in run 1, every shard
served within 0.7 s, but five seconds saved only 104, 36, 2, 21 and 65 writes. The cause was not found,
and run 3 recovered from the same fault within 2 s.

**5. Noise in the log.** Of run 1's lines, 1,935 were `channel init failed`, and 32 were stack traces of
`StatusRuntimeException: CANCELLED` from `DefaultUnloggedExceptionsReporter`.

**6. Left unsaid in the documents.** Whether a `release` of an ended grant is an error. That with
one link cut, the nodes at its ends each see no leader for the other's shard, although both are in a
majority: "any node answers for any entity" does not hold then. At those two nodes, 101 of 314 reads had
no answer within 3 s; at the third, all 1,203 had one.

Clients wait for each answer and send a fifth of their writes to a random node, so one silent node holds
most of them up. The dips in their rate during a partition measure that, and not the cluster.
