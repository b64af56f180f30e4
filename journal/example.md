# The example, and the guide to migrating

A department copies the example, so what it gets wrong is repeated 28 times. Writing it was also the first use of the commands from outside.

**Repeats.** An update is delivered once, but an application that asks again after an unknown outcome makes a second update. A list of
recent order ids in the part would be simple, and wrong once a busy patient pushes an id off its end. A unique key in billing's table would turn the repeat
into a parked chain, after pharmacy had counted it. We keep each cabinet's last order number: exact, and as large as the number of cabinets. The first draft took any
lower number for a repeat too, and so would have told a cabinet that had restarted its numbering that its orders were saved. That now throws.
The table has no unique key on purpose, so that a doubled charge would show.

**No period with both locks.** We considered moving server by server, with the new code holding the old lock as well. That excludes the writers from each other,
but the old code's writes never reach the record, and it reads tables that lag. So a table moves at once, and adoption on demand keeps the pause short.

**What `verify` misses**, tried by hand before the guide said so. Of five rows changed or deleted around the guard, it listed three. The fourth had been overwritten by
a later update, and the fifth differed only in an unmapped column. After `TRUNCATE charges`, which no MariaDB trigger stops, billing still "agrees with the
coordinator", since only its tokens can be compared. So the guide leads with revoked rights and the trigger.

**Time.** With a JVM for each of its nine commands, the run took 40 s on a busy 32-core machine. With the same commands called in the tour's own JVM, it took 16 s.
