# N600. An outage of many databases filled the leader's heap

**How it showed.** With 28 databases away, each with a backlog of 13 MB, nodes with 512 MiB of heap ran out of memory, one leader after another.

**Who found it.** Found by an independent tester.

**Cause.** Each courier read up to 20 MiB of its backlog into memory, and a database that is down confirms none of it. Nothing bounded the sum, which for 28 databases is 560 MiB for each shard that a node leads.

**Fix.** `Hands` adds up what a shard's couriers hold or are reading. Beyond 64 MiB, a courier may hold only about one batch. For a database that is down, or has confirmed nothing in this reign, that point
comes at 32 MiB, so those leave room for the ones that catch up. With 28 databases down that is some 80 MiB for a shard. The bound is still each shard's, and apart from it a queue keeps the updates of the last two seconds in memory, 8 MiB at most. No format changed.

It costs nothing while one database has a large backlog. Beyond that, catching up may be slower, and 1 MiB of a database's updates that hang can hold up the rest of its backlog, where that took 16 MiB.

**Test.** `ManyOutagesTest`, and the mutant `each-courier-fills-its-hands`. The case N600 says `gone`.

This fix caused [N690](N690-down-databases-starve-a-catch-up.md).
