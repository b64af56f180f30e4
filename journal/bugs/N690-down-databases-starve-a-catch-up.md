# N690. Databases that failed while they caught up starved a healthy one

**How it showed.** Five databases failed again while they caught up. A healthy one then got one batch of its backlog at a time where it had got four, and fell ever further behind. Five that were paused or slow did the same.

**Who found it.** Found by an independent tester, who attacked the fix of [N600](N600-outage-of-many-databases-exhausts-the-heap.md).

**Cause.** That fix gave a shard's couriers 64 MiB together. Each kept the 16 MiB that it had read while its database was up, so four of them left nothing.

**Fix.** Once more than 48 MiB are taken, a courier whose database is down or paused drops all but one batch. It reads more only below 32 MiB, so it does not read and drop by turns.
A courier whose database is up reads more only while it holds less than is free, so slow ones leave about as much as each of them has.

What is dropped is still in the backlog, and costs a second read. Databases that catch up together still share the room, and one that hangs keeps its part until its batches time out. No format changed.

**Test.** `CatchUpBesideOthersTest`, and the mutants `down-databases-keep-their-hands-full` and `slow-databases-take-all-room`. The case N690 says `gone`.
