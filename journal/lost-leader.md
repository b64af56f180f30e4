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
