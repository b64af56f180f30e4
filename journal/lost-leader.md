# Coming back after a partition or a restart

[Thread hops](thread-hops.md#a-lost-leader) has how a lost leader is noticed. This is about its return.

## Five seconds without a leader

[Independent checks](independent-check.md) saw a shard stop for 5 s at the hand-back after a partition of 14 s, six times of six. Our own
fault tests never did. Their relays hold bytes back and pass them on at the repair, whereas a real network loses them, and TCP
then waits twice as long after each try: 0.2, 0.6, 1.4, 3, 6, 13 and 26 s after the cut.

Three nodes in network namespaces, with nftables dropping packets, showed it at the first try. At the repair `ss -tno` on the
returned node listed its two wires for entries as established, each with 480 bytes unsent and the next try 12 s away.

We knew of TCP's back-off, and had a rule against it: a wire is dropped when a call on it times out after 6 s without an answer.
But calls with entries time out after 5 s, and a leader that has stepped down makes no more. So the rule replaced the wires for votes and
heartbeats, and spared just those that the node would need to lead again. It won the hand-back's election over the former, and its
first entries waited 5 s on the latter.

The same check saw a node call a peer unreachable for 20 s after a repair. That connection relied on Armeria's pings, which we take to be
sent only when it is idle, and the node asks its peers who leads several times a second. In the namespaces it too lived through the cut.

| option | |
| --- | --- |
| A shorter limit in the old rule | Not built. A follower with a slow disk is silent too, and an idle wire would still be found dead only when needed |
| `TCP_USER_TIMEOUT` | Java 17's sockets do not have it |
| **Beats** (chosen) | The accepting end sends a frame every 250 ms, from a thread that never waits for a disk. The other end drops a wire after 1.5 s without a byte |

With that came four small changes.

- A wire counts as connected only once a beat has come, since a frozen process's kernel accepts connections too.
- A node asks for its shard back only while its wires to all the other replicas work. The price: while one node is down, the other two do
  not even out their shards.
- The connection to a peer's API is closed when the question of who leads times out, after 1.5 s.
- Both kinds are closed with a reset. Closed in the usual way, the kernel had delivered a deposed leader's entries 13 s after the repair.
  That was harmless, and would explain the lines `Received entries of which the lastLog` in the checks' logs.

One run of each, at 3,000 operations a second on six busy cores. Both verdicts were clean.

| | before | after |
| --- | --- | --- |
| one node cut off for 14 s: from the old reign's end to the returned node's serving | 5,113 ms | 14 ms |
| and from the repair until every node's status reaches all | 2.2 s | 1.6 s |
| all links cut for 8 s: from the repair until every shard has a leader | 1.9 s | 0.5 s |
| and until every node's status reaches all | 6.1 s | 1.3 s |

A later run, with other changes too, gave 86 ms, 1.8 s, 0.5 s and 1.4 s.

The client watches for silence itself (`SilenceWatch`). A connection to a database is given up after 5 s without an answer. That was left
alone, so after a repair a database's lag can grow for that long.

## A cold leader

A restarted node has never led, and the hand-back to it cost 290 to 470 ms. `-Xlog:class+load` showed 225 classes being loaded or
generated in the 3 s from the hand-back on, one after another on the way of the first update, many of them lambdas.

So a node that restarts now *rehearses*: it leads a scratch shard in memory through 2,700 writes, and asks for its shards back only after
that. It can still be elected meanwhile. At first the rehearsal began before the real shards were opened. It now begins after, so as not to
compete with the node's rejoining. Turning off Netty's flight recorder events changed nothing that we could see, and was taken out again.

| | cold | rehearsed |
| --- | --- | --- |
| classes loaded in the 3 s from the hand-back on | 225 | 126 |
| processor time of the shard's thread until 0.5 s after it began to serve (600 updates a second, one run) | 95 ms | 37 ms |
| the longest time without a saved write, in ms | 129, 133, 263, 410 | 65, 155, 162, 216, 382, 397, 402 |
| the same with a class-data archive | | 443, 676 |

**The last two rows show no gain, and the target of 100 ms is not shown to be met.** They were taken at 600 to 2,000 updates a second, on six
cores shared with builds, at load averages of 40 to 100. A start took up to 18 s there. Left out are four runs whose load had collapsed,
the run that wrote the archive (306 and 606), and two restarts that began before the last node was back. All need repeating on a quiet machine.

In three of the collapsed runs, one of them rehearsed, no update or hardly any was saved for 12 s and more. In the two that we looked into, that
began before the first fault, and reads went on. The one whose logs we read shows no unplanned election and no dropped wire, and no sync took 0.3 s. We
suspect that the starved load generator got to its grants only after their leases had ended, and began again each time. That is not proven.

What is still cold is JRaft's side of leading, and the way from a stream to the shard. A class-data archive would cover those, but takes
70 MB and a training run at each build, and was not kept without a figure in its favour.

## At the peak, on separate machines

Three nodes of 8 cores and three machines for the load, with idle round trips of 0.9 to 2.0 ms. Other tenants took up to 3 cores from a machine at times, and the
median update took 11 ms in the first run and up to 25 in later ones, so only runs made in turn compare. *Before* is `f9d7c31` in the first run of each kind, and `6c7f7db` after that.
The timeline is from JRaft's log, each thread's processor time and each node's traffic by the second, and `-Xlog:jit+compilation=debug,class+load`.

### Where the time went

| a planned hand-over, in ms, two of each | to a node that has led | to a restarted node |
| --- | --- | --- |
| the reign ends, and the successor has every entry and stands | 6, 6 | 0, 10 |
| it has the votes | 7, 10 | 7, 16 |
| it has probed a follower, committed two entries, and serves | 18, 14 | 11, 81 |

Callers waited 62 and 185 ms at most in those two restarts. No timer is on that way, and the new leader tells every client at once. So the first two ideas, a quicker transfer and quicker clients, had nothing to remove.
These four things had.

1. **A thawed node asked for its shard back at once.** It took its 8 s of sleep for 8 s of keeping up, since the first messages that it read were as old as its log.
   The transfer stopped the shard for 355 ms and failed. Each try doubles the wait for the next, so the hand-back after the partition came 33 s late, and
   the next fault left one node leading all three shards. Now a gap between two looks starts the count again, and a leader hands nothing to a follower that is 256 entries behind.
2. **Catching up sent much of the log twice.** JRaft's follower takes entries until 128 MiB are unreplayed and then refuses one, 44 times in one catch-up. Each time
   the leader sends its whole window of 16 MiB again. The follower now takes old entries no faster than it replays them (`CatchUpPace`).
3. **A dead leader's silence was sat out,** though its machine said at once that nobody listened. A lost wire is now tried again immediately. If that is turned
   away, each follower gives up on the leader, and the first in turn asks for pre-votes. One follower that is wrong therefore deposes nobody.
4. **The compilers took 2.3 cores for 2 s from the hand-back on,** in spite of the rehearsal. Before it asks for a busy shard, a node now rehearses 45,000 writes,
   reads from its own API, sends its databases empty batches, and waits for the compilers (`WarmUp`). That takes 3 to 5.5 s, most of which it had to wait anyway.

### What it gave

`failover.json`, two runs of each, in turn. All were clean, and no update failed.

| | before | after |
| --- | --- | --- |
| kill: the longest wait of a shard, ms | 459, 458 | 256, 493 |
| and until the successor served | 470, 500 | 230, 190 |
| pause | 513, 513 | 445, 495 |
| isolate | 625, 621 | 540, 470 |
| rollback | 456, 537 | 371, 340 |
| wipe | 519, 437 | 436, 444 |
| from the end of the pause to the hand-back, s | 15.6, 13.2 | 4.4, 7.5 |
| from the end of the partition | 32.6, 32.8 | 5.8, 8.9 |
| from the start after the kill | 16.6, 16.0 | 16.9, 18.8 |
| from the start after the wipe | 37.5, 45.8 | 36.0, 50.8 |
| MiB that the leaders sent in the 16 s from the start after the kill, beyond their 140 a second | 1,790, 1,870 | 1,030, 1,050 |
| p99 of the whole run, ms | 562, 545 | 508, 432 |

The 493 came 10 s after the kill. Two shards' confirmations went unanswered for 0.7 s between the two survivors, while the third shard's, between the same two, went on.
We suspect lost packets. And the early election helps only as soon as the kernel has torn the dead process down, which took 0.1 s at the kill, but 0.35 and 0.45 s at the rollback and wipe
that we looked at. There the timer was as quick.

`restart.json`, three runs of each, all clean. Its second stream has no busy entities. A pair is the first restart and the second.

| | before | after |
| --- | --- | --- |
| the longest wait of a shard, ms | 107 and 114, 167 and 183, 306 and 79 | 290 and 83, 387 and 86, 152 and 71 |
| second stream: p99 of the worst 100 ms in the 1.5 s from the hand-back, ms | 1,261 and 626, 786 and 1,011, 1,081 and 487 | 782 and 391, 667 and 354, 618 and 352 |
| second stream: p99 of the run | 435, 388, 276 | 191, 125, 107 |
| first stream: p99 of the run | 1,260, 797, 829 | 493, 472, 395 |

**The slow second after a hand-back is about halved, but the longest wait is no shorter, and the target of 100 ms is missed.** In the run with 387 ms, the shard
served 76 ms after the node asked for it, and then saved next to nothing for 0.4 s, though its thread was busy for under half of that second. We do not know why.

### Wrong guesses, and what was left

- **That compiled code stays compiled.** After the thorough warm-up, some 130 optimised methods were still thrown away in the first 0.4 s of leading, and 110 classes loaded.
  The compiler had bet on the rehearsal's types, and on a follower's branches. Its work in the 4 s after a hand-back fell only from 6.4 s to 3.6. One of the classes was an event
  that Netty generates for the flight recorder, on an API loop, so those events are now off after all.
- **No such bets** (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). One run gave waits of 89 and 94 ms and worst windows of 303 and 350, for about 6% more processor time
  on every update. That is too dear for an event so rare, on the strength of one run.
- **A whole scratch cluster inside the node** would warm exactly the right code. It was not built: it needs ports and files, and its failures would stop the real node.
- **That the windows of seconds were the fault's.** Most are the busiest entities' queues. While two nodes carried the peak, the stream without busy entities had a p99 of 29 to 74 ms
  in the median window, against 22 to 53 with three. The two that serve are unevenly loaded: one leads two shards, and sends 94 MiB a second through a tunnel that then takes about
  two cores. A few more milliseconds for each pass of a lock are more than the busiest entity has to spare.
- **Sharing the leaders evenly** needs six shards on three nodes, and successors chosen by load. Not built or measured.
- **A slower copy after a wipe** would spare the survivors' links, but leaves the shard one fault from stopping for longer. It was left at its pace.
