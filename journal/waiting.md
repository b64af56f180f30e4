# Waiting for delivery

## The problem

An application got 200 for an update that its database then rejected, and never heard of it. With events, it also has to read earlier orders from the department's table, which may lag.

## The write's wait is a request of its own

| option | why not, or why |
| --- | --- |
| The leader holds the write's answer back | A leader that is lost during a long wait turns a saved write into an unknown one, and a patch without a key can then never be settled. The receipt would also need a second, changing half |
| **Answer the write, and then send an `Await`** | It changes nothing, so it can be sent to any leader at any time. A repeated write needs no special case. It costs one more round trip and one confirmation |

The HTTP API does both for one request (`DeliveryWait`). The libraries have a call for each, so their results did not change. Only the second option was built.

## What counts as applied

The courier knows first, but only in memory and only for one reign, and it forgets a chain before its confirmation is logged. So the answer goes by the replayed queue (`Arrival`),
which also has parked chains and losses in the log's order. Progress is logged only every 100 ms, so while anyone waits for a database, its courier logs each answer at once.
Nothing polls: a waiter is looked at when an entry that is replayed names its entity, or its oldest place in the line.

Reading the fence for every wait would also cover a restore that nobody has noticed. It would cost a query each time, and refuse a lock while a database with nothing queued is down.
So the database is asked only while its restore alarm stands.

The simulator found a mistake there, at seed 3757 with `--events --grow`. The database was asked for the awaited version, although that update had not named it and a later one was still queued, so a sound
database was called `lost`. It is now asked only for what it has confirmed. My first rule in the simulator allowed no `lost` at all, and failed at seed 63, since its databases do go back. It now demands that cause.

The list of updates that were given up is kept for good, so it could not say when a lock may pass again. Giving up now also notes a loss, which an operator accepts like any other.

## When a lock steps aside

A database that hangs is not known to be down for five seconds. If each waiter held the turn for some fixed time, twenty of them would hold everyone else up twenty times.
So patience goes by the age of the entity's oldest queued update, which all waiters share: the first uses it up, and the others step aside at once.
