# Sessions, poolers and calls that were given up

A review in ordinary production set-ups found five faults at `37e73a2e`. All came from trusting that a connection is one session, which ends when we close it.

| case | what happened | what we had assumed |
| --- | --- | --- |
| E4, E5 | Behind PgBouncer one locked row parked 19 other entities, and an import rounded 1234.5677 to 1234.57 while `verify` agreed | Settings that are sent once stay with the connection |
| E11 | A node in `US/Eastern` could not log in | The driver's time zone can be replaced after the login |
| E13 | After a fail-over, another account's session was killed | `Connection.abort` only closes a socket |
| K4 | While a standby was down we held 97 of 100 connections, and parked two entities | A closed connection is gone from its server |
| E3 | After a correct change of password the account was blocked | The pool reads the password for each connection |

## Settings come with each transaction

Refusing poolers in `database check` was the cheap way. But a pooler can be put in later, and cannot be seen reliably. Calling a `begin` method wherever a transaction
starts would have meant some twenty places, one of which would be forgotten. So the connection that work gets is a proxy (`Transactions`), which knows whether a transaction is under way.
The settings travel with the first statement, which in a delivery is the stamp's lock on PostgreSQL and the test for a replica on MariaDB.

PostgreSQL has local settings. MariaDB has none, so they are put back at the end, and the order matters:

- Putting them back before `COMMIT` would lift the idle time-out while locks are held. A node that froze just then would keep them for hours.
- Putting them back after `COMMIT` comes too late, since a pooler has lent the session out by then.
- So it is `COMMIT AND CHAIN`, the old values, and `ROLLBACK`, in one round trip. A pooler sees one transaction, and the locks go first.

One connection sent batches of one write to the ready-made table. Round trips were counted by delaying each answer by 100 ms. The server's processor time is over 2,000 batches,
in three alternating runs on a machine with a load of 30 to 60, so it is rough.

| | round trips before | after | server's time for a batch before | after |
| --- | --- | --- | --- | --- |
| PostgreSQL 15 | 10 | 10 | 2.06, 1.93, 2.26 ms | 2.13, 2.70, 2.64 ms |
| MariaDB 10.11 | 9 | 9 | 0.76, 0.92, 1.13 ms | 1.30, 1.46, 1.28 ms |

That is about 0.4 ms more for each transaction, whatever its size. It could be spared on a connection that is known to be direct, but then the tests would mostly run the other path than a pooler's users do.

**A wrong guess.** We expected PgBouncer to reset `application_name` for each client. It leaves ours in place for a client that it knows no name of, and `PoolerTest` showed that.
The rule that ends stalled sessions took any writing session named `fencepost` for ours, so it could have ended a department's. It now asks for our mark or the stamp's lock.

**What still rests on the session.** A department's statement is prepared under a name on PostgreSQL, and closed before its transaction ends. On MariaDB the driver keeps prepared statements, and
`autocommit` stays off. A pooler for that protocol must track both for every client. No such pooler is packaged for our machines, so there a test uses the session between transactions instead.
A deadlock or a table's creation ends a MariaDB transaction by itself, before the settings are put back.

## A call that was given up keeps its place

| option | why not |
| --- | --- |
| Keep waiting on the socket | A frozen server whose address has moved never closes it, so the places would be lost for good |
| Cancel or end the waiting commit | The commit then shows without its standby, and the next one waits in its place |
| Forget it after some time | That only slows the filling of the server |
| **Close the socket, and ask the server at that address whether it still works on it** | |

The question needs a name that no other session can have. On PostgreSQL each transaction holds a shared advisory lock on a random number, which also works through a pooler.
On MariaDB it is the session's number together with the server's id and starting time. Only that mark is ever killed. Named locks would have been simpler, but some Galera releases refuse them (from memory).
Behind a pooler a MariaDB session has no mark, so counting and ending it are left to the pooler.

One place is kept for asking. With the standby down for 260 s, three nodes had 24 sessions at most. A row that such a commit keeps locked had counted against its entity, which is how two were parked.
Now a lock's time-out is an outage while some commit has waited 5 s for a standby.

**HikariCP had to go.** It retries a failed login by itself from 10 ms on, aborts connections through the driver when it closes, and counts open sockets. We would have had to wrap the connections below it,
and keep a second count above it. The mutant `pool-waits-for-one-host` went with it, since there is no second time-out to get wrong.
A pool written wholly by hand came first (`2926f55c`). It worked, but keeping, checking and retiring connections is a library's job. So Commons Pool does that now, and only the count of places is ours.

## Passwords

Logins go one at a time, or eight threads would use up five tries at once. A refused password cannot rest for good, since it may be the account that gets mended.
It rests for 30 s, and then four times as long each time, up to 15 minutes. That slows the count of refusals but cannot stop it: three nodes make six in the first 30 s.

## The time zone

PostgreSQL's driver has no option for the zone in its greeting, and under TLS the greeting cannot be rewritten on the way. So a login makes UTC the JVM's default. The log took its zone earlier, and keeps it.
