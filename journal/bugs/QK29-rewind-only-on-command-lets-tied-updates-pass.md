# QK29. With `rewind_only_on_command`, tied updates passed the lost ones

**How it showed.** An ordinary fail-over of PostgreSQL left the earlier patient on the board once the operator had rewound. An independent check of the known issues found it on real processes.

**The cause.** That option kept the shards from reading the timeline, which also guarded the order.

**The fix.** [One barrier](../barrier.md) serves both servers and every kind of restore. That page has the options that lost, and the cost: tied updates wait until the loss is repaired.

**The tests.** `BarrierTest` takes a database back at random moments, with and without a pause. `PredecessorsTest` has the check on real servers.
