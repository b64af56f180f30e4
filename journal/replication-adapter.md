# Fitting SOFAJRaft to the promises

The package `io.fencepost.node.replication` puts SOFAJRaft 1.4.1 behind `ReplicatedLog` and `LogListener`, with the restart guard in
front of it. This file says where the library was not enough, and what was done about it. *Read* means found in JRaft's source and
not provoked. Figures are from three processes on loopback, on a 32-core machine that was busy with other work (load average 20 to
170), with a listener that does nothing and a leader that proposes about once a millisecond. They were taken with a throwaway driver.

The log's files and the transport have been replaced since: see [log-files.md](log-files.md) and [thread-hops.md](thread-hops.md).
What is said below of RocksDB's log, of Bolt, of `AppendProcessor`, of JRaft's read check and of the election timer is history.

Everything here leans on the inside of version 1.4.1. Read it again before an upgrade.

## The guard

`RestartGuard` is the rule, and knows nothing of JRaft. The first experiment attached it by wrapping the RPC processors and by making
the vote file refuse the replica's vote for itself. That worked, but a waiting replica raised its term at every try, and it depended
on the order of two lines in `electSelf`. Now:

- `GuardedNode` extends JRaft's node and overrides the five handlers that make a promise.
- `PeerClient` drops the replica's own requests for votes. One that asks for none cannot win, however it came to stand.
  It drops them all until it is told the rule, and the replica refuses to start if JRaft did not load this client.
- A replica's own pre-vote has to pass only on its log, not on its term. The answers to a pre-vote are how a replica with the best
  log and a low term learns the term; holding those back too would leave such a group without a leader for good.

**May a replica whose log is still behind the floor answer a read check?** Yes. The check asks only whether a majority has promised
nothing to a later term. The floor's term covers every vote that the replica may have forgotten, and the log plays no part.

**Does JRaft count the right answers?** (read) It counts a heartbeat only if the call succeeded and `success` is set, and a follower
sets that only in the leader's own term. The guard's refusals are errors or have `success` off. But JRaft does not say in which term
the round ran, and a follower forwards its reads. So the adapter compares the term before and after, and no forwarded read is sent or served.

**Empty disks.** A marker file says "founder" from founding until the first entry. A group opens only if some mark has an entry or is a
founder's. If none has, it asks again, and an override does not change that.

**The tests can fail.** With the guard on votes only, `DeposedLeaderTest` fails: the deposed leader commits. With no guard it fails too,
and `RestartTest` ends in a halt.

## What was changed, and why

| JRaft as shipped | what happens | here |
| --- | --- | --- |
| A connection closes while entries from it are queued | a deadlock of 15 s, in which the node hears no leader (see below) | `AppendProcessor` |
| It connects while holding the node's lock (read) | an election waits for each peer that has vanished | connections are opened in the background and kept open |
| Bolt logs a stack trace for each check of a closed connection | 835 in four short tests | `PeerClient` checks for itself |
| A silent connection is kept (read) | after a partition, TCP's back-off decides when the peer is back | dropped after [1.5 s without a beat](lost-leader.md) |
| Bolt refuses to send with 512 KiB queued | one entry can be 12 MiB | 128 MiB; tested with 168 MiB of such entries |
| A failed transfer of leadership clears the list of followers that were down (read) | such a follower is not served again | the leader looks for missing streams ten times a second |
| `reset` destroys the log and writes an entry of term 0 (read) | a restart before the next entry meets a log it cannot use | two truncations |
| The vote and the list of a snapshot's files have no checksum | a flipped bit is believed | `VoteFile`, `CheckedSnapshots` |
| A log that will not open is only `false` | damage looks like a full disk | it is read through first, by RocksDB itself |
| The reader of a received snapshot is never closed (read) | gigabytes stay until the next restart | closed after loading |
| The buffer for a chunk grows by 1 KiB at a time (read) | a chunk of 1 MiB would be copied a thousand times | it grows by one chunk |
| The throttle sleeps a second when it runs dry (read) | bursts | Guava's rate limiter, 100 MiB/s for each node |
| "Can't truncate logs before appliedId" is only logged | the replica acknowledges and diverges | a probe finds it first; the replica is marked damaged and halts |
| An exception while taking entries logs the request (read) | patient data in the log | caught before that |

## Elections

A follower stands after 350 ms of silence, and looks every 350 to 525 ms. A leader steps down after 800 ms without a majority; no read
depends on that. A confirmation gets three rounds, since one pause longer than a heartbeat's 175 ms would otherwise void every grant.

From the signal to the next leader's first commit, in ms:

| | timeout | runs |
| --- | --- | --- |
| SIGKILL | 400 | 742, 422, 830, 501, 493 |
| SIGSTOP, JRaft's processor | 400 | 718, 510, 463, 1152, over 2000; then 564, 545, 1519, 623, 676, 1570, 623, 532, and four over 2000 |
| SIGSTOP, `AppendProcessor` | 350 | 721, 455, 392, 517, 669, 579, 685, 619, 665, 445, 386, 644 |

The first guess for the slow runs was the busy machine. The logs showed a node that had been frozen and woken, and was then deaf until
15 s after it woke. JRaft's processor, when a connection closes, takes a lock and waits 15 s for that connection's thread to end; the
thread needs the same lock for its next request, and so do Netty's threads for any new one.

Three nodes with three shards under load, and two spinning processes, all on the same two cores, kept their first leaders for the whole 60 s.

**Who leads.** JRaft's priorities slow every election that the favourite cannot win, and never hand back. Instead the first replica gets a
head start of 1.5 s after a start, and later *asks* the leader for the lead once it has kept up for 3 s, [has rehearsed, and reaches all the others](lost-leader.md). That it can ask shows that messages
pass both ways. Each request doubles the wait for the next, up to 5 minutes, until it has led for 10 s.

**The watchdog** is the follower's too: after 10 s of heartbeats that promise entries which do not come, it asks the leader to start its
stream afresh. The other way, moving the leadership, would void every grant of a healthy shard.

## Snapshots and the log

A snapshot cuts the log up to the snapshot before it, and JRaft offers no way to keep more. So `Snapshotter` puts a snapshot off
while it would cut entries that a follower needs: one that is here, or, once the state is over 256 MiB, one that left
less than 30 s ago. It gives up when that follower has taken nothing for 10 minutes, or when the disk nears its reserve.

With a 2 GiB snapshot, about 24 MB/s of log, and a snapshot asked for every 64 MiB: an emptied follower, killed once in mid-transfer, copied
the snapshot in 20 s and was level 10 s later. Killed again and started 20 s later, it caught up from the log alone, in 9 s.

## Not covered

- A transfer that is interrupted starts again from nothing.
- The leader does not check the inside of tables before it sends them. If one is damaged, the receiver halts, rebuilds and is sent it again,
  until the leader notices or leadership moves.
- An election must fit a few syncs into 350 ms. Disks that all take over about 50 ms for a sync may elect nobody (reasoned, not measured).
- If the only holder of the best log dies after it has answered, the others show as catching up and wait for it. To go on without it,
  restart them and override.
- The port has no authentication and no encryption. JRaft's generated classes predate protobuf 22, which flags them as open to denial
  of service (the warning is turned off). Keep the port on a private network. Both have since been mended ([X7](bugs/X7-no-port-asks-who-is-there.md), [N521](bugs/N521-one-message-costs-half-a-minute.md)).
