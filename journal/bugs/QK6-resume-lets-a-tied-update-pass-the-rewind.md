# QK6. After a pause, a tied update passed the rewind

**How it showed.** PostgreSQL failed over during a pause. After the resume a later move went first, and the rewind wrote the earlier patient over it. An independent check of the known issues found it on real processes.

**The cause.** A pause forgets the timeline, and a write that named none passed any server.

**The fix.** [One barrier](../barrier.md) serves both servers and every kind of restore. That page has the options that lost, and the cost: tied updates wait until the loss is repaired.

**The tests.** `BarrierTest` takes a database back at random moments, with and without a pause. `PredecessorsTest` has the check on real servers.
