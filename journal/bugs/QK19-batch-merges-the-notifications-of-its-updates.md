# QK19. A batch merges the notifications of its updates

**How it showed.** Ten charges of one patient were booked, and a listener heard of one.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** PostgreSQL sends the equal notifications of one transaction as one, even across savepoints. So only separate commits keep them apart.

**It is open, after an attempt** in `ee3a2cc7`. With `trace_notify`, the server tells the session of each notification's channel. A transaction in which two updates notify one channel is then divided, unless the routine is trusted. The case passed.

But the server does not tell the payload. So a trigger that notifies with each entity's key, where nothing is ever merged, gets one commit for each update too. On four busy cores, 1,000 such updates took 3.9, 4.1 and 5.4 s, against 0.11, 0.12 and 0.18 s in one transaction. That leaves about 250 updates a second to a connection, and would fill the backlog of a common, sound schema. We judged that worse than the bug, against which a payload with the entity and the token protects.

**Test.** The case QK19 is expected to fail.
