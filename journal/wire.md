# The wire: one gRPC stream, with HTTP and JSON on the same port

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
