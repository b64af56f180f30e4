# The wire: plain frames, gRPC and HTTP on one port

We first chose gRPC for every client, from a spike. Measured in the whole system, it cost more than
the spike had shown, and the Java client [moved to plain frames](#second-round-plain-frames).

## The problem

At the peak, 600 application servers send 80,000 requests a second: a lock and a commit for each
update. A protocol of our own would cost the least CPU, but every other language would need it
written again, and nobody could try it with `curl`. We measured what a standard one costs.

## Options

600 connections and 80,000 request-and-answer pairs a second, open loop, on 8 cores shared by the
server and the load. Ranges are over three passes with different collectors and core splits.

| wire | server µs a pair | client µs a pair | p50 ms | saturation, pairs/s |
| --- | --- | --- | --- | --- |
| plain Netty | 17.5–19.9 | 30–32 | 0.3–1.3 | 120,000–220,000 |
| plain Netty, TLS | 19.7–24.6 | 32–34 | 0.2–3.2 | 80,000–120,000 |
| grpc-java stream | 24.7–29.0 | 37 | 1.2–2.1 | 120,000–160,000 |
| grpc-java stream, TLS | 29.1–34.9 | 38–44 | 4.4–9.2 | 80,000–300,000 |
| **Armeria gRPC stream** | 25.1–30.5 | 36–40 | 0.4–1.8 | 120,000–160,000 |
| grpc-java, one call for each request | 27.3–34.5 | 42–48 | 8.6–10.3 | about 80,000 |

The deciding run put the server on a machine of its own, with one node's share of the peak: 27,000
requests a second over 600 connections.

| | plain Netty | **Armeria stream** | grpc-java stream |
| --- | --- | --- | --- |
| server cores | 0.45 | **0.66** | 0.81 |

## The decision

Protobuf on one long-lived gRPC stream for each client and node, served by Armeria. A fifth of a
core on each node buys a standard protocol, and HTTP with JSON on the same port. One call for each
request stays off the hot path, since it saturated at the very rate that we need.

## What went wrong on the way

- **A shared event loop group left half its threads idle.** Given a group of four, grpc-java's
  channels used two, and p50 was 4–7 ms. Each channel must be given `group.next()`. Those runs were
  discarded.
- **Plain Netty showed tails of 0.2–0.9 s** that came and went. We did not establish why. Lowering
  its event loop's task quantum gave p99 4.5 ms in one run.
- **A fixed flow-control window saved nothing clear.** The automatic one cost 23.3 µs on the server.
- Armeria's request time-out and length limit must be turned off for a stream that lives for days.

## Limits of the evidence

The first table comes from a busy machine. CPU repeated within about 25%, but tails and saturation
did not repeat, so we did not rank by them. The client was usually the busier side, which makes
saturation a lower bound for the server. HTTP with JSON was checked, not timed.

The code and raw output are in commit `f5bc3f7`, under `journal/spikes/parts`.

## Second round: plain frames

At the peak the nodes' API loops took 3.5 cores and the load's client loops as much again: 44 µs a pair
on each side. With 1,800 connections, a write almost never carries two messages. The machine was short of
CPU, so these threads also spent 5.9 s of every second waiting for a core, and made others wait.

So we built [plain frames](../docs/wire.md) on Netty. They use gRPC's own five-byte header, with its
"compressed" byte as the frame's kind, so one reader and one `Exchange` serve both. The node takes the
connection from Armeria at its first byte, which saves a second port to configure, secure and advertise.

40,000 updates a second from 600 clients, 15 s of warm-up and 12 s measured, on 26 cores of one machine.
Cores are summed over three nodes; "waiting" is those threads' time in the run queue, in seconds a second.

| | API loops, cores | client loops, cores | waiting | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| gRPC; 4 loops a node, 9 for the clients | 3.52 | 3.56 | 5.9 | 5.8 | 42 |
| frames, the same threads, three runs (two profiled) | 2.81–3.08 | 3.13–3.27 | 4.6–5.6 | 4.1–5.4 | 34–38 |
| frames; no leak detector, timers by `timerfd` | 2.79 | 2.93 | 4.5 | 4.5 | 32 |
| frames; no leak detector, 2 loops and 5 | 2.28 | 2.68 | 1.7 | 3.8 | 42 |

Two more runs shared their cores with builds, so only their CPU can be compared:

| | API loops, cores | client loops, cores | p99 ms |
| --- | --- | --- | --- |
| gRPC; 4 loops and 5 | 3.23 | 3.31 | 127 |
| **frames; no leak detector, `timerfd`, 2 loops and 5** | 1.97 | 2.30 | 64 |

We kept the last row at first, but [gave the loops back](quiet-disk.md#then-the-api-loops), since two of them stall. It saves about two cores of seven. **It did not move p99** by more than
runs differ, and the cold start still leaves seconds of queue, so neither was the wire's doing alone.

### The wrong guess

We expected to halve the cost, since half of it was in user space. The frames alone saved a seventh, and
fewer threads saved more than that. The profile, with four loops a node and nine for the clients, says why:

| share of the loops' time | node | client |
| --- | --- | --- |
| `send`, which on loopback also delivers the packet and wakes the reader | 25% | 29% |
| going to sleep and waking, in `epoll` | 24% | 14% |
| `recv` | 5% | 5% |
| all system calls | 57% | 53% |
| checking the request and handing it to its shard | 11% | |
| the load's own work: payloads and digests | | 9% |

A cheaper loop is idle sooner, so it sleeps more often: the API loops were switched in 45,000 times a
second with gRPC, and up to 57,000 with frames. Only fewer loops brought that down, to 33,000.

### Looked at, and left

- **Parsing without copies.** All array copies together are under 1% of either side, and a waiting patch
  that pointed into a read buffer would pin memory that nobody counts.
- **Wake-ups for answers.** A stream's writer is woken once for all that is queued, and Netty writes to
  its `eventfd` only if the loop sleeps.
- **The client's timers** (a tree, about 3% of its loops), **payloads** (5%) and **digests** (4%). Halving
  all three would save a fifth of a core.
- **One loop a node.** Its only run shared the cores with other work and never recovered from its warm-up
  (p99 4.9 s). We do not know which was to blame.
- **Two loops on a node's own machine.** Not measured.

### Silence

gRPC's client gave a silent node six or seven seconds. The client now pings after 400 ms of silence, and
makes a new connection within 2 s. A ping can queue behind an 8 MiB commit on a slow link, which would be
cut off and sent again for ever. So the node also sends a pong unasked while bytes keep arriving.

An overloaded node could be taken for a silent one, and 600 clients would then all reconnect. In a cold
start with 40,000 calls open and waits of 2.8 s, a list of the connections taken every 3 s showed none replaced.
