# Twelve nodes on separate machines

## The question

[Twelve nodes as processes](many-nodes.md#the-questions-that-only-separate-machines-can-answer) left it open whether twelve carry 200,000 updates a second through a death and a return. An [earlier cold start](engine-on-separate-machines.md) of twelve had collapsed.

## The run

This is one run of `growth-12-nodes.json` at `6deb0766`, with 96 shards and 3,000 clients. Twelve virtual machines of 8 cores had the nodes, and fourteen had the load and the stand-ins.
Their links are tunnels that use their own cores. One node's machine lost 3.9 cores to its host, five others 0.5 to 1.0, and the worst load machine 3.3.

**They do not carry it, and they do not collapse.** No answer was wrong in 24 million updates.

| | measured | target |
| --- | --- | --- |
| at 100,000 a second, in the warm-up, on one load machine | no failure; p99 about 230 ms | |
| answered of 200,000 a second, in windows of 4 s | 127,000 to 199,000, and 186,000 in the typical one | 170,000 in each |
| failed, nearly all as `BUSY` | 5.6%; 4.8% before the death, and 4.7% during it | none |
| the longest time without service after the death | 3.6 s | 1 s |
| reigns begun | 244 | 112 |
| the nodes' processor time | 49 cores, and 259 µs an update | |

## Where the time went

- **The loops of the busiest nodes were full before the fault.** On one of them, the four loops ran for 2.2 s of each second and waited for a core for 1.4. The machine had 1.5 idle cores, and spent 2.8 in the kernel.
- **The load was uneven.** The robbed node led nothing for most of the run, so eleven led what twelve should. Five nodes counted 87% of the refused requests.
- **The network's packets did not run out.** A node sent 37,000 to 48,000 a second, and the goodput held for the 100 s of overload. We had expected that to be the limit.
- **Fitness still moves shards under overload.** Four nodes called their links slow at 166 to 288 ms, which was probably the queue of their own tunnels. The node that returned took its shards back, and later called itself slow.

Twelve did not pass, so 24 were not tried, and the worth of a doubling is not measured. The next step is a cheaper turn of the loop, or more loops than four where the cores allow, and a leader that stays while every node is full.
