# Rights for each part

**Problem.** In two trials, a lab feed's certificate read pharmacy's orders and wrote billing's part, and billing received a psychiatric note. Shutting out one stolen certificate took a new CA and nine restarts.
A first version was built and [left out](gate.md#the-second-try). It had never been tried with backups, detours or gRPC, and its clients waited for a forbidden part until their time-out.

**Choice.** Rights are in the charter, and each shard logs them with its list of databases, by beginning a reign. So no waiter or grant outlives the rights that let it in, and a leader with an old charter still goes by the log. The price is that each change voids the grants.

- **One filter** (`PartFilter`) serves `only` and rights, at the two places where parts leave a shard: a record that is shown, and a patch's answer or receipt.
- **A refusal goes by the request alone,** so it tells nothing of the record. It never settles a write in doubt, since an earlier copy may have been saved under other rights.
- **A patch needs the right to read.** Not only `test` and `copy` tell of a value: so does whether `remove`, `replace` or `increment` fails.
- **Hidden parts have their own field,** so that `update` fails at once. They are also in `unknown_parts`, which older clients know.
- **A detour was a hole.** Its bytes reach the leader under a node's certificate, unread. The node in between now names the caller in a frame of its own, and no request on a stream can name its sender.
- **An operator with a rule counts as an application.** Filtering parked messages, comparisons and backups by part would be much code, and that operator could still clear the rule.

**Not chosen,** by reasoning alone:

- A check by each node's charter would let a node that was away serve under old rights. The charter only closes connections, and guards operators' calls.
- Narrowing the request's `only` would make a hidden part look absent to a client that does not know that field.
- Refusing a read that meets a hidden part unless it sets `allow_unknown_parts`. Every limited caller would need the flag. The harm that the flag prevents is an overwritten part, and such a commit is refused anyway.
- Denying by serial number. It would spare the other holders of a shared name, but every rule and relay would carry one more identity.

**What a limited caller still learns:** the entity's version, and that a record is near its limit of size.

**Tried** on three nodes with TLS and PostgreSQL: the rights held after a restart of all nodes, on one that was down when they changed, and after a backup was restored onto emptied nodes.

**The cost when unused.** 78a614a5 ran in turn with itself plus `only`, rights, callers and the history database, on a virtual machine of 32 cores. The workload was the peak's 40,000 a second on 200,000 entities for 12 s, without TLS and with the stand-ins in memory. Every verdict was clean.

| | the nodes' µs an update | p99, ms | cores that the host took | disk, MB |
| --- | --- | --- | --- | --- |
| before | 336.7, 321.7, 320.9 | 31.1, 8.5, 10.8 | 4.07, 0.23, 1.01 | 2,681, 2,678, 2,678 |
| after | 323.0, 318.9, 321.0 | 9.8, 7.1, 11.8 | 0.93, 0.09, 0.38 | 2,680, 2,676, 2,671 |

The processor time and the disk did not move. The p99 varies too much to show 3%. The cost in use, with TLS, an access log or a history database, has not been timed.
