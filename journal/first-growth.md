# The first measurement of growth

These are the figures that sent us to [the client's pacing](overload.md#second-round-the-queue-is-in-the-network). [Today's](earlier-figures.md#growth) are
from other machines with quicker links, so only the collapse under `growth.json` is known to have ended by our doing: `flood.json` shows that on one set of machines.

All are of `74211be`, one run each, on 58 machines of 8 cores whose processors differ by 2.4 times; at any time a few lost 1 to 3 cores to other tenants.
A sync takes 0.3 to 0.45 ms. **An idle round trip takes 1.7 ms** (0.9 to 3.4 by the pair), and a loaded one far longer: each machine's traffic passes through a tunnel,
which levels off at two of its cores. Below, *links* is the median time to connect, idle before the run and then from the nodes under its load.
There are as many load machines as nodes unless it says otherwise, and `records` is kept in 1, 2, 4 and 7 stores at 3, 6, 12 and 24 nodes.

## The curve

    ./fencepost bench workloads/peak-short.json --find-rate --hold 10 --from-rate $((8000 * N)) --nodes $NODES --load-machines $N --stores records=$S

| nodes | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| highest rate with p99 <= 20 ms | 10,667 | 6,400 | 5,619 | 0 |
| over half as many nodes (target 1.7) | | **0.6** | **0.9** | **0** |
| p50 / p99 ms there | 9.8 / 17.2 | 8.4 / 16.4 | 8.8 / 18.6 | 9.6 / 24.0 at 1,223 a second |
| idle links: median, and to the slowest node, ms | 1.5, 1.6 | 1.7, 2.2 | 1.5, 2.1 | 1.7, 3.1 |

That is a curve of the links and the slowest machine. The median is 9 ms with next to no load, and any one of 24 nodes
serves more than 1% of the updates; one of them was losing 2.4 cores to its host. So capacity was measured apart, with Zipf 0.6 over 3.75 million
entities a node, none preloaded:

    FENCEPOST_JAVA_OPTS=-Dfencepost.client.threads=5 ./fencepost bench workloads/capacity.json --scale $((N / 3)) --nodes $NODES --load-machines $N --stores records=$S

| nodes | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| offered for 20 s | 75,000 | 150,000 | 300,000 | 600,000 |
| *250 clients a node, as in the file* | | | | |
| completed a second | 74,000 | 136,000 | about 180,000 | about 175,000 |
| over half as many nodes | | 1.8 | **1.3** | **1.0** |
| p50 / p99 ms | 107 / 381 | 443 / 21,594 | 7,963 / infinite | infinite |
| failed, of the whole run | none | **0.3%, not clean** | **15%, not clean** | **70%, not clean** |
| links, ms | 1.8, then 10 | 2.0, then 15 | 1.8, then 37 | 1.8, then 21; over 300 from the load |
| *one client a node (`"clients": 3`)* | | | | |
| completed a second | 75,000 | 149,000 | 299,000 | 597,000 |
| p50 / p99 ms | 22 / 94 | 33 / 3,674 | 39 / 145 | 50 / 555 |
| completed of 35,000 a node, in the last 5 of 10 s | 104,000 | 197,000 | 403,000 | 810,000 |
| over half as many nodes | | 1.9 | 2.0 | 2.0 |
| failed, of the whole run | none | 338 | none | none |
| links, ms | 1.3, then 2 | 1.4 (one node 3.5), then 3 | 1.2, then 4 | 1.8, then 6 |

The unclean verdicts name `too_many_failures` alone. "About" is the leading machine's share, multiplied. The second half is a diagnosis and not the
target: few clients send several messages in a packet, and share their grants. It also had quicker links, but for 24 nodes.

## growth.json

On 24 nodes with 8 GiB of heap, and 34 load machines with a store each, [run as described](../workloads/README.md#growthjson-on-24-nodes). Idle links took 1.2 to 1.3 ms.
The target is 400,000 a second at p99 <= 20 ms. Only the first row is the file itself. The others are two copies with steps of 10 to 30 s and no preload.

| clients | offered | completed a second | p50 / p99 ms | loaded links, ms | verdict |
| --- | --- | --- | --- | --- | --- |
| 6,000 | 400,000 | **about 140,000** | **infinite** | 22; over 300 from the load | **Not clean: 63% of 72 million failed**, 3.7 million with unknown outcome. `records` lagged 208 s at p99 |
| 6,000 | 100,000 | all | 12.3 / **50.6** | 3 | clean, none failed |
| the same, one node killed | 100,000 | all | 13.5 / **45.1** | | its shard served again after 471 ms |
| still down | 150,000 | all | 20.2 / **64.1** | | |
| | 200,000 | all | 30.7 / **168** | 7 | |
| | 250,000 | 244,000 | 44.0 / **9,847** | | |
| 34 | 200,000 | all | 17.1 / **73.4** | 4 | clean, none failed |
| | 300,000 | all | 23.2 / **111** | | |
| | 400,000 | all | 29.6 / **219** | 7 | lag p99 105 ms |

The whole file with a node killed was not run, since it fails without. Its preload wrote the 90 million entities at 440,000 a second, and a node came to
9 GB resident and 18.5 GB of disk. The check of 178 million operations took 65 s, and found no rule broken but `too_many_failures`; it had to allow the clocks 15 ms.

**What limits it is packets.** In the collapse a node took in 58,000 a second and sent 52,000, its tunnel dropped some, and the node itself used 3.3 of its 8 cores, a
load process 2.4 and a store 0.4. With 34 clients, the whole 400,000 took half as many packets and 2.2 cores a node.
A quicker network was not tried, so that it would hold the file is a guess. Two things are Fencepost's own:

- **Past the links' limit it completes less, not the same:** 140,000 a second, where it can do 244,000. [The bound on overload](overload.md) watches
  a shard's queue, and this one is in the network.
- **Deliveries and status get no precedence.** `records` fell 12.8 million writes behind, and `/v1/status` seldom had a full answer. All queues emptied within 12 s of the last answer.
