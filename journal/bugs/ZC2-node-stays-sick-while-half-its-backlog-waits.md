# ZC2. A node stays sick while half of its backlog waits

**How it showed.** Two databases were down. Once the smaller backlog had been delivered, a node that was short of room still stood aside.

**Who found it.** An independent tester, who tried to break the fix of CO11.

**Cause.** The node came back only when the sum of a replica's backlogs had halved, although each database's backlog is compacted by itself.

**Fix.** A node's health now says what is queued for each database. A backlog counts once it has halved, or once what is left of it can be written anew on that disk. One that has grown counts against the gain, which must still be an eighth of the reserve. Dropping the demand for a half altogether was rejected: while a large backlog drains, the node would spend its reserve on visits that can free nothing yet.

**Cost.** A node's health grows by a few bytes for each replica and database with a queue. The field is new in this version, and is not stored.

**Test.** `ParticipationTest`, and the case ZC2.

## A second cause

**How it showed.** On one engine, and on starved processors, the case's node came back, replayed the deliveries, and stayed sick with 288 MiB free. It held 278 MiB for a backlog of 175.

**Cause.** A backlog was compacted again only once the size of its files had changed. This one seems to have been compacted halfway through its delivery. The remaining deletions stayed in memory, and a node that stands aside writes nothing that would flush them. The unit test shows that order of events.

**Fix.** A queue that has shrunk since the last compaction counts as a change too.

**Test.** `ReclaimerTest.aBacklogThatWasCompactedHalfwayGivesBackTheRestThoughNothingIsFlushed`, which fails without the fix.
