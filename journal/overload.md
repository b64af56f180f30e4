# Overload

The target: at twice the highest rate, at least 80% of that rate still completes, memory stays bounded, and
no election is provoked.

## How it was measured

Three nodes on one core each, with 2 GiB of heap, and `bench --nodes` with 100 clients and four databases on five
other cores. One workload steps through rates of `update`s for 6 to 12 s each, with Zipf 0.5 over a million
entities and a `timeout_ms` of 5,000. *Goodput* is the successes a second in a step's last 5 s. A closed loop of
1,500 writers gave 12,000 to 20,000 a second, so 20,000 is called saturation. Other work shared the machine,
each figure is from one run, and differences of a quarter mean nothing.

## The problem

A shard began everything that reached it, up to 100,000 requests. Its queues grew until they were longer than the
callers' patience, and from then on it worked only for callers who had left. Ten seconds of light load did not end that.

| offered | before | after |
| --- | --- | --- |
| 5,000 | 4,957, median 12.1 ms | 4,959, median 11.5 ms |
| 1,500 writers | 16,584 | 19,644 |
| 20,000 | 16,794 | 20,265 |
| 40,000 | 240 | 24,241 |
| 80,000 | 0 | 25,061 |
| 5,000 again | 0 | 5,072 |
| outcomes left unknown | 228,057 | 234 |
| `/v1/status` silent for 2 s | 9 times | never |
| changes of leader | 0 | 0 |
| most heap in use at the end of a collection, on one node | 1,514 MiB | 875 MiB |

A cold start is an overload too. In another pair of runs, 10,000 a second from the first moment cost 169,969 failures
in 30 s before, and that run saw five changes of leader. After, it cost 367, and there was none.

## What was chosen

**The shard bounds what it has begun** (`Intake`), at 2,048 requests that wait for a majority, a worker or the log.
Waiters and holders do not count, so a convoy and callers who think keep nobody out. The rest queue, and
are refused after 100 ms, but only once the queue has stood for a second, so that a burst or a pause refuses nobody.

**The client sends what the shard serves** (`Throttle`). After an `overloaded` refusal, each success on that route
earns 1.125 new requests. A call that was held back for longer than it has left is refused without being sent.

| option | at 40,000 | at 80,000 | unknown at 80,000 |
| --- | --- | --- | --- |
| neither | 0 | 0 | 31,363 |
| the shard alone, 1,024 begun; each call retries by itself | 9,363 | 1,840 | 96,077 |
| both, 1,024 begun; a held call is sent if it has 1 s left | 20,641 | 15,722 | 17,473 |
| the same with 4,096 | 18,692 | 17,824 | 60,629 |
| **both, 2,048; sent if it has as long left as it was held** | 23,816 | 22,304 | 225 |

These five ran while the records were still in RocksDB, and the first had not recovered from its cold start.
We had expected refusals to be cheap enough for the shard
alone to do. They are not: each is read, queued, answered and sent again, on the cores that the real work needs. And a
queue that is served in order sends only calls at the end of their time, unless it drops them early.

Considered, and not built:

- **A second inbox of lower priority** on the shard's thread. It sees only that thread, and not a full log or a slow
  worker. In `core`, the bound also runs in the simulator.
- **A window of open requests** for each route. Locks that wait in a convoy would fill it for seconds.
- **A bound on the age of begun work.** It would take a slow link or disk for overload.

## What it must not harm

Beside 4,000 updates a second, nothing failed in any of these, before or after. Medians, in ms:

| | before | after |
| --- | --- | --- |
| 5,000 callers at once | 171 | 296 |
| the same on one entity | 725 | 1,812 |
| 5,000 writers who think for 1 s | 1,215 | 1,169 |
| 5,000 writers on one entity | 921 | 987 |
| 19,000 patching one entity | 4,518 | 6,566 |

The first two rows were noise. Three more of each, as the JVMs warmed: 320, 376 and 126 before against 339, 297 and 110
after; on one entity 1,370, 1,198 and 455 against 1,346, 1,224 and 501. The last row was not repeated.

40,000 patches and 40,000 reads a second together completed 11,170 of each. With the bound set to 2 and the times to 20 and 5 ms,
so that the simulator meets them all the time, 5,000 seeds found no violation.

## What is left

- At overload the wait is in the client, for up to half of a call's timeout. Callers who would rather fail than wait need a short one.
- Other clients get `BUSY`, or 429, and must slow down themselves. The second row above is what happens if they do not.
- 19,000 patches that reach one entity at once delayed the other updates by over 3 s and cost leases, before as after.
- The bound is a constant. By arithmetic it caps a shard at 20,000 updates a second if each spends 100 ms with it.
