# QK5. A fail-over of MariaDB left an older value in a shared row

**How it showed.** MariaDB failed over to a replica that lacked a move into a bed. The next patient got that bed, and the rewind then wrote the earlier one over it. Nothing was pending, and no alarm stood. An independent check of the known issues found it on real processes.

**The cause.** Only PostgreSQL's timeline held tied updates back, and MariaDB has none.

**The fix.** [One barrier](../barrier.md) serves both servers and every kind of restore. That page has the options that lost, and the cost: tied updates wait until the loss is repaired.

**The tests.** `BarrierTest` takes a database back at random moments, with and without a pause. `PredecessorsTest` has the check on real servers.
