# Fencing tokens, and when a lock may pass on

## The problem

A lease cannot make a lock safe. A writer can pause between any check of its lease and its write,
so whatever takes the write must do the checking. Jepsen showed the cost on etcd 3.4.3: with 2 s
leases and a pause every 5 s, its lock test is reported to have lost about 18% of acknowledged
updates.

The textbook answer is a rising token that storage checks. We read how Chubby, ZooKeeper, etcd,
Hazelcast and Kafka do it, and how each has failed. The textbook answer is not enough.

## The holes, and the rule that closes each

| hole | known from | rule |
| --- | --- | --- |
| Only the write is fenced. B (token 34) reads, A (33) writes, B overwrites. Tokens rose, and A's update is gone | [a model check of the textbook scheme](https://surfingcomplexity.blog/2025/03/03/locks-leases-fencing-tokens-fizzbee/) | A grant voids all older grants and carries the latest record |
| The holder reads a department database, which lags | reasoning | Writers decide only from the record in the grant |
| The lease ends while the commit is being synced, and the next holder reads the record without it | the hospital's own bug | Once a commit is accepted for the log, only its replay or the end of the reign frees the lock |
| One token covers many commits, so a late message lands in the next one | Kafka's producer epochs, KIP-890 | One token, one commit |
| Tokens repeat after a failover or a restore | etcd's `--bump-revision`; [hazelcast#17436](https://github.com/hazelcast/hazelcast/issues/17436) | Each reign logs a block of tokens above all earlier blocks. A restore first raises the ceiling by 2^40 |
| A time-out is taken for a refusal, and the update runs twice | etcd's API guarantees | Three outcomes: saved, refused, unknown. A write has an identity and leaves a receipt, which is checked before the token |
| A lease runs out while its owner is still queued | [etcd#11456](https://github.com/etcd-io/etcd/issues/11456) | The lease starts at the grant |
| A deposed leader revokes live leases | [etcd#15247](https://github.com/etcd-io/etcd/issues/15247) | Grant, renew, expire and commit pass through one thread, and die with the reign |
| A paused leader answers with old data | [etcd#20418](https://github.com/etcd-io/etcd/issues/20418); Ratis, in [our own test](engine.md) | A majority confirms the leader in a round begun after the grant was decided |

## Options for making tokens

| option | verdict |
| --- | --- |
| One token server | Puts a global step on every update's way, and cannot grow with the shards |
| Log every grant | Durable locks, for a second synced commit in each update. On JRaft, one commit took 0.7–1.2 ms and one confirmation 0.3–0.5 ms |
| A tuple of restore epoch, term and counter | Our first sketch. But a token should be one number that any database can compare and JSON keeps exact, and terms do not carry over when a shard splits |
| **Blocks reserved in the log, grants in the leader's memory** | **Chosen.** No log write for a grant, and tokens stay below 2^53. TiKV keeps its locks in memory too |

The price is that a new leader voids every grant. Its holders are refused, and run again. That is
safe, since nothing is saved without the log.

## Turned down

- **Leader leases** would save the confirming round, but make safety depend on clocks.
- **Chubby's lock-delay** keeps a lost lock unavailable for up to a minute. It only lowers the odds,
  and is needless when every write is checked.
- **Passing the lock on before the commit is durable** is how Bamboo reports up to 19 times the
  throughput on one hot row. It is also the very thing that the hospital asked us to end. Hot
  entities get many updates in one tenure of the lock instead.

## Limits of the evidence

These rules come from reading and reasoning, and the figures of other systems are their authors'.
The timings are ours: see commit `f5bc3f7`, under `journal/spikes/engines`.
