# Who is fit to lead

## The problem

An independent check of commit 37e73a2e found leaders that were alive and useless. With syncs of 110 ms nobody was elected. A leader that lost its large packets saved nothing, and status showed no fault.
Java clients could not get round a node that only they could not reach. A slow link gave p99 of 7 to 19 s, and one machine that lost three of its eight cores gave 12 s.

Our own engine already doubled its time-outs after a failure, and made a leader that commits nothing step down. But that leader has the longest log, so nothing kept it from winning the next election. Nothing noticed one that was merely slow.

## The idea

Each node measures itself, and beats carry the figures. **What is slow at most nodes lengthens the time-outs. What is slow at one costs it the lead.**
The verdict is a rank, by which each group sorts the charter's list. So demotion, a missed database and slowness share one mechanism, and equal ranks move nothing.

| option | why it lost |
| --- | --- |
| Placement moves the leaders | Its own leader may be the slow node, and shards must not depend on it. Not built |
| Compare the waits of commits | A node that leads nothing has none, so it could never show that it is well. Not built |
| A slow node stands aside, as a sick one does | Its shards would run on two copies for no need. Not built |
| Time-outs follow each peer's own gaps | The sicker a peer, the longer it would be waited for. Not built |
| Count any loop that is behind | That is every cold start and every busy shard, and the load would follow the lead. Not built |

## Wrong guesses

- **"A loop that is behind, and gets little processor time, is on a bad machine."** With three nodes on the same crowded cores, whoever led was starved and the others looked well. All 24 shards went from node to node, with six verdicts in 33 s (12152ac5).
  Now a suspect asks all nodes to spin for 20 ms, and is slow only if its peers get a whole core or three times its share.
- **"No answer for 3.5 s, while a peer has one, is a cut."** Overloaded nodes blamed sound databases. The limit now grows by twenty times the node's longest recent pause, and a process's first call counts only once it fails.
- **"The follower that is furthest is the best heir."** One peer got all eight shards, and four moved again. The heir is now the next in line.
- **"The culprit can report itself."** Its report is a large packet. Beats now carry the reason too.
- One hiccup at a peer hid a slow disk beyond 4 s in the simulation. Peers' figures are now the median of three.

A node that lost large packets would look well as soon as it led nothing. So while its links are in doubt, it sends each peer 10 kB five times a second.

## Measured

Each figure is from one run of a case, with three nodes and their load on three cores of a machine whose load was over 150. The rates were lowered to 300 to 1,200 calls a second, so they say nothing about the peak.
Before the fixes above, K2, K5 and K6 failed there. K2 and K5 also failed twice and once when the cluster had not yet caught up with its load, which the cases now wait for.

| case | fault | status showed other leaders after | longest that a shard saved nothing |
| --- | --- | --- | --- |
| K1 | syncs of 150 ms on one node, and another dies | 3.1 s | 2.3 s |
| K1 | the same on all nodes. No leader moved before the death | 2.9 s | 1.9 s |
| K2 | large packets lost | 5.0 s | 4.0 s |
| K3 | clients cut from a node. No call failed | no change | 3.2 s |
| K5 | 100 ms each way | 4.0 s | not recorded |
| K6 | runs 50 ms in every 250 | 5.4 s, of which status itself took a part | 3.0 s |
| K6 | shares its core with 16 busy programs | 2.7 s | 0.8 s |
| K7 | one node cut from PostgreSQL. A cut of all moved nothing | 5.1 s | 0.8 s |
| K8 | 20% loss | 6.9 s, by silence. **The verdict took 25 s** | 2.1 s |
| K8 | 4 Mbit/s | 5.0 s | 1.7 s |

**The second half of K5, with 25 ms each way, failed in both runs that reached it:** the node kept its shards. In the first, its round trips took 53 ms, and the longest turns of all three nodes took up to 34 ms, so it was not four times worse.
Counting only half of a peer's longest turn did not mend that. Comparing with the mean wait for a turn is the next thing to try. The case has not run on quiet cores.

`sick-leader.json` at a scale of 0.04 was **not clean** on those cores, with 103 failures. The cluster was overloaded before the fault, with p99 of 10 s. So the slow node was not four times worse than its peers, and rightly or not, it stayed.

## Clients

A client could have had each request relayed, as HTTP has. That makes a second place which decides between refused and unknown, at one gRPC call for each request. A detour passes the connection's bytes instead, so only `Link` knows of it.

## Busy shards

The planner evens out keys. `Loads` hands over one shard every ten seconds, once a node has had 5,000 updates a second and 1.5 times its share for three surveys. It splits only if a half could then move, and never for one busy entity.
Such a shard is marked, or the planner would hand it straight back. This has run only against a model of the load.

## A node's return, and a power cut

A node now takes back three shards a second, and only while its loops keep up as well as its peers'. Under load, old entries go at 20 MiB/s plus three times the live rate. Shards open four at a time. **The gain of none of these was measured.**

One node with 24 shards and a million entities was killed and started, once. Its main thread used 3.5 s of processor time until it listened, and recovering the log and opening the shards took 1.2 s. Replay took 9.4 s on the loops and 6.3 s on the record writers.
No shard had reached `snapshot_bytes`, so it replayed everything: that setting holds for each shard, and there are now eight times as many. A smaller value is the first thing to try, against its cost at the peak.
A second start spent 5.2 s on the opening, so these figures are rough.

## The mildly slow link

Half of a node's longest turn stood for what its turns add to a delay. That is far too much if one turn in many is long, and it was both taken off the node's own 53 ms and held against it as its peers' delay.
Beats now carry the mean as well, and the lower of the two counts. With that alone, the simulated nodes still missed the link for over 5 s in one seed of the first six, since little is left of 53 ms above the least of 40.
So a node's own pauses are no longer taken off, and only excuse a delay of which they explain half. Sixty seeds then passed, and K5 passed in its one run, on four crowded cores.
