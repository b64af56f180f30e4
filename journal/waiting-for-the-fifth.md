# Four of five nodes after a power loss

**The problem.** In the promise check's plan `five`, the four survivors of a power loss were not all ready within 20 s, and databases showed "No shard has said which tokens the fence must have". That message means that no leader's report came within a second.

**What was measured.** The plan could not begin on four cores, in two tries. So five idle nodes with 40 shards were killed, their notes deleted, and four started on those four cores.

| from the first node's listening | as it was | with fewer questions |
| --- | --- | --- |
| all shards are open | 9.9 s | 8.7 s |
| the first shard serves | 15.8 s | 13.4 s |
| the last shard serves | 23.2 s | 18.8 s |
| processor time of loops and beats, in the four nodes | 21.1 s | 15.8 s |

These are single runs, and the compilers' time differed by a fifth between them too. Nothing hung. The time goes to opening in cold processes, to the 5 s that the four give the fifth, and to elections in which the others first give way to a replica whose log is behind.

**The change.** A replica that waits asked every peer again each 50 ms, also those who had answered. With 41 groups that is some 10,000 questions a second, while the nodes are still opening. It now asks those again every half second.

**Open.** The plan itself has not passed since. Giving way at a start could end sooner.
