# The proof of a fail-over

## The problem

An unasked rewind needs proof that data and fence went back together, and that nobody meant it. PostgreSQL's timeline was the only one. It is the same for two standbys that know nothing of each other (QC5), it also rises in a deliberate recovery (QK16), and MariaDB has none (QK4).

## The rule

The server says what it has been since it started. An account without rights can ask all of this.

| | PostgreSQL | MariaDB |
| --- | --- | --- |
| Which server | When it started | Its `server_id` |
| It was a standby | `pg_last_wal_receive_lsn()` is not null | It has had `STOP SLAVE`, none runs, and it is not read-only |
| Of whom | The system identifier | `gtid_slave_pos` names the noted server |
| It may be meant | It has a recovery target | |

A later timeline is proof, and so is another server that was a standby. Neither is if it may be meant. A proof that is missed costs only the command, since the alarm keeps the updates.

## The other options

| option | why it lost |
| --- | --- |
| A position in the log that has fallen | The new server may pass the noted one before the next look |
| The place where the standby was promoted | Two that had caught up share it |
| The timeline's history file | It takes a superuser |
| Demand streaming for a later timeline too | A standby that reads an archive, or was cut off and restarted, would lose its proof |
| Take a clean restart since the promotion for doubt, as it may hide a target | It was built, and [broke plain fail-overs](bugs/restarted-standby-was-not-rewound.md) |
| `gtid_slave_pos` alone | A dump brings it along |

## One server's answers

The witnesses and the proof must come from the same server, but a replaced one may go on answering its open connections (QG8). So a node makes new connections whenever a shard has a loss that the noted server has yet to explain, and whenever a rewind begins.
Comparing servers at each login would have missed a node that makes no new connection, and would never rest behind a balancer.

## What is left

A standby that is promoted on purpose, to drop the last minute, still looks like a fail-over. So does a recovery whose target is removed from the settings, with a restart, before a node has looked. A MariaDB replica that never followed the noted server needs the command.

## Stored data

`ServerEpoch` has four more fields. One that was noted without them proves only by its timeline.
