# The order of commits, for keys between entities

## The problem

A trial made `bed` unique. One caller admitted X to a bed, discharged X, and admitted Y, each step after the last was acknowledged. PostgreSQL was down meanwhile.
Afterwards 26 of 50 patients were parked, and no retry freed them: Y had landed first, so X's admission could never apply. With no outage, and steps milliseconds apart, 18 of 50 stayed parked.

Three things changed the order. The backlog is swept by key. Each shard's courier keeps a beat of its own. And within a batch, a mapped table got each entity's first write before anyone's second.

## The options

Only the last was built. The others were ruled out by reasoning, and their figures are arithmetic.

| option | why not, or why |
| --- | --- |
| Retry alone | It mends a child that came before its parent, and Y before X's discharge. It cannot mend Y before X's admission. It is kept, as the second line |
| Undo Y, apply X, and redo Y in one transaction | Triggers would see Y twice, and a department's own statement cannot be undone |
| Pass over X's steps to its newest part | It drops acknowledged updates. That is an operator's decision, and `reconcile` makes it |
| A horizon in the database, which each courier raises in turn | Shards' updates alternate, so with three shards a turn has one or two updates. That is a transaction for each, some hundreds a second. A wider window orders nothing within it |
| Couriers fill a table in the database, and one drains it in order | Each value is written twice, into a new table that the account may not be able to make. Idle shards must write heartbeats |
| One elected node merges | The right shape, but it needs an election, and its own guard against pauses and freezes |
| **Any courier merges** | Chosen. The fence makes a second delivery harmless, so the merger needs no election, and two at once apply the same order. It is part of a reign, so pauses, marks and frozen leaders are handled as for any batch |

## How it works

- **The database asks for it.** A courier's usual batch says that it could be ordered. A target whose catalogue shows such a key tries nothing, and says so. The key in the trial was added just before the outage, so nothing that is learnt beforehand would do.
- **A round.** The merger notes the time, borrows each shard's oldest updates, merges them by their leaders' clocks, and stops at that time, or where a loan was cut short. Whatever was acknowledged before an update that it takes was replayed before it asked, so nothing is missing.
  Each shard judges the answers to its own updates, as ever.
- **A clock that is hours ahead** would hold its shard's updates back for hours. So the horizon is also at least the latest update that was lent in the last round.
- **No second index.** The backlog is read through for its oldest 20,000 to 400,000 entries, a 32nd of it, and again when those are used up. An index by time would have cost every database, and been missing for an earlier version's backlog.
  Above 13 million entries in a shard, the number of readings grows with the backlog. That was not measured.
- **Microseconds.** A step can be acknowledged within a millisecond, so log entries and queue entries now note the wall clock more finely. That is ten bytes for each entry of a backlog, in every database.
- **Conflicts** are parked at once, and tried again in rounds of their own, also across shards, since a swap passes only in one transaction.

## What failed

- **An outage reordered its own batch.** The entities of a failed transaction become suspects, and went last, in groups. In an ordered batch the groups now only end transactions.
  To blame one update, another must be seen to pass, and would overtake it. So that one is rehearsed, and rolled back.
- **A pause that one shard had missed.** That shard waited five seconds for the paused ones, and then delivered alone. A seed found it. A paused shard is now waited for without limit.
- **Going on without a silent shard,** after five seconds (commit `9fc3270d`). The aim was that no shard should hold up the others, and it failed three times.
  In an outage all shards seem silent, because each lends only what its mark in the database covers. After that was mended, an independent check cut the power during a catch-up. The shards got leaders 15 s apart, and up to 94 of 96 patients were parked for good.
  Nobody can know what a silent shard holds, and any later update may depend on it. So the merger now waits without limit, and status says so. That costs time, where going on cost an operator and acknowledged updates. It also removed a class.
- **A merger that could not reach the database kept its role,** and so stopped every shard. One that fails, or lacks a loan after 2.5 s, now makes way.
- **A wrong guess:** that any unique key of a table that a statement writes should count. Then nearly every such database would be ordered, for its own primary key.
  The SQL is now read roughly, for the columns that get the entity's key.

## Measured

All on one crowded machine, with three nodes and real servers, so only the counts can be relied on.

| | result |
| --- | --- |
| Case E1: 90 patients through 30 beds in an outage | 60 were parked before, and 20 after four retries. Now none |
| Case A1: a unique and a foreign key, mapped and by procedure, on both servers, live and through an outage | Each of the four tables applied all 1,344 steps once |
| Case A7: 16 beds change hands while each node is killed, and then frozen | All 8,528 updates arrived, and no admission came out of turn |
| A backlog of 40,000 updates over 8,781 patients, with TLS, without the key and with it. One run | 139 and 67 transactions, and 1.07 and 1.19 s of the server's active time. It took 2.3 and 5.6 s |
| `CommitOrderTest`, 300 seeds of each story | No conflict in a valid history, through outages, elections, splits and pauses |

## What remains

The rounds were [later made to overlap](merger-rounds.md), and the backlog [did get its index](backlog-by-time.md).
[Locks](no-overtaking.md) and [clocks](commit-clock.md) could still lose the order, and were seen to later.
Delivery stops while one leader cannot write its mark, or the database takes over two seconds for each. The merger could carry the marks.
