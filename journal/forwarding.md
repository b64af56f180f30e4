# Forwarding HTTP requests, and serving the stream

## When to give up on a leader

Any node answers HTTP, so it must forward. A leader that is killed hangs up, but a frozen one does nothing at all, and a lock may
rightly wait ten minutes, so no time-out on the call can tell the two apart. Instead each node asks every other which shards it leads,
five times a second. A forwarded copy is abandoned when another node leads in a higher term, or when its own has been silent for 1.5 s.
Waiting requests are told of such a change; they do not poll. A write is never sent to a node known to be silent, because that could
only turn a clean `NO_QUORUM` into an unknown outcome.

Twelve HTTP writers patched through one node while another, which led a third of the keys, was taken away. Two runs each, on a 32-core
machine that other work held at a load average of 110 to 170:

| the leader is | longest request | answers other than 200 |
| --- | --- | --- |
| frozen (SIGSTOP) | 1.51 s, 0.57 s | 0 of 4,388 |
| killed (SIGKILL) | 0.61 s, 0.51 s | 0 of 5,968 |
| stopped (SIGTERM, with hand-over) | 0.08 s, 0.06 s | 0 of 7,276 |

What the copies' answers add up to is decided in one class without I/O, `Copies`. One case is easy to miss: callers are told that a 409,
a 412 or `BACKLOG_FULL` settles a write whose outcome was unknown. A refusal that speaks for one copy only must therefore never leave
under those codes, and becomes `BUSY`.

## The stream is framed by hand

Armeria's source (1.35) shows that its gRPC layer writes and flushes each response by itself, and says only whether a stream is ready,
not how many bytes its client has left unread. `Exchange` is therefore served straight on HTTP/2, with gRPC's five-byte framing. All
responses that are queued when the event loop gets to them leave in one write. The two ways were not timed against each other.

Holding back reads is not enough to bound memory: ten thousand small reads of a 1 MB record fit in one flow-control window. So bytes are
counted as responses are queued, and over the budget the stream that holds the most is closed. Waiting requests are not held back by flow
control either, since the commit that they wait for would be stuck behind them. They get `BUSY` at three quarters of the budget, and the
rest is kept for commits, renewals and releases. `StreamLimitsTest` does both to a node with a 256 MiB heap.

## What did not work

Armeria refuses a path with a control character or a `..` segment before any service sees it, even when percent-encoded. Such keys can
be used over gRPC only.
