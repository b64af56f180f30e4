# Rewinding a database

## The problem

A database that loses confirmed updates could only be given their resulting state. Events and a department's own statements were lost for good. With [kept updates](kept-updates.md), the question is how to deliver them again exactly once.
The case LA5 had shown that the courier and the fence can: a restored queue of 240 updates healed a fail-over, with all 276 charges booked once and in order. With only the fence put back, the same offers booked 516.

## Through the backlog

Streaming the files straight to the database would be less code. But it would be a second way of delivering, without parking, pacing or order, and [that went badly before](repairs-through-the-courier.md). So the leader logs the lacking updates back into the backlog.

- **The point to go back to is each entity's token in the fence.** That is right for any pattern of loss, and needs no new table.
- **An update is taken only if it directly precedes the entity's oldest queued one** (`Link`). So the queue still holds the end of each chain with nothing missing, wherever the search is cut short. A new leader begins again, and finds what is queued.
- **The queue rests meanwhile, in reigns of its own.** The first design let other entities' updates go on. But a courier keeps cursors and chains in memory, which all assume that nothing appears in front of them. A reign at each end costs the open locks, and needs no line in the courier.
- **The shards tell each other** (`RollCall`), and none requeues before all have begun. A command that paused all shards first would have left them paused when it died, and an unasked rewind has no command.

## When the alarm may end

A rewind that finds nothing more has not shown that nothing more is lost. My first idea was to trust a block that the database has whole, if it is older than all that it lacks. But a quiet database may have lost its only kept block.
Witnesses do not help, since lost ones are dismissed. So each block names the update that was trimmed before it. A rewind is complete if the blocks' numbers run unbroken to the present, the database has the update before the first, and every witness and parked chain is healed.

## Unasked

PostgreSQL's timeline proves that data and fence went back together, and an account without rights can read it. A shard notes it while all is well, and forgets it at a pause or an alarm.

- **Every rise of the timeline begins a rewind**, also where no witness is lost. A shard that has lost nothing cannot know that no other has. After a switch-over without loss, that costs a short rest.
- **All shards come to one verdict.** Each logs what it has lost, and all judge by all those figures. Otherwise a quiet shard would take a deliberate recovery by an hour for the loss of one update, and undo it.
- **An ordered write names the timeline**, and its transaction fails on a later one. Otherwise a bed could be given away in the two seconds before the shards notice. Reading the last batch's witnesses in each transaction would cover MariaDB too. But that database would then stand still until an operator came. That proved the lesser evil, and [a barrier](barrier.md) has replaced this check.
- **It reads only the last seconds.** It stops once all known losses are healed, and the database has all of ten seconds before them. The command always reads all that is kept.

For MariaDB I found no proof. Its `server_id` changes in a fail-over, but equally when a dump is loaded into a new server, and a dump need not be of one moment. The position in its binary log would tell, but only where the log is on and follows the primary's. [A replica's own position](proof-of-a-fail-over.md) has since served.

## What the tests found

- **A given-up update was run after all.** I had asked `Fates` about a span of tokens, taking it for "any update within". It means "the one update within", which its links narrow to the last. Both tests of that failed at their first run.
- **Two of 250 seeds ended with conflicts in an ordered database.** An update that had gone out of turn was requeued into the backlog, while an older one still waited in the line. A courier takes the whole backlog for older than the line. So the end of a rewind shelves the line.
- **A second fail-over in the middle of a rewind lost an update unnoticed.** The first rewind had dismissed all witnesses, and noted whichever server it found at its end. Now it keeps the server that it began for. The test still failed, since the first rewind's deliveries made ten seconds look healthy. So a rewind reaches back beyond the one just before it.
- **A slow resync could list as lost what a rewind had queued again meanwhile.** A repair now logs nothing if a rewind has moved on since it first looked.
- **Live updates were parked as undecided after a complete rewind** (the case NA2, and three of seven fail-overs under load). A transaction checks all shards' witnesses before it runs a possible repeat, and took them to stay true. Some were three seconds old, or of shards that were still rewinding. A write now names its last rewind, and only the witnesses that have been through that count.
- **A second fail-over was declined** (NA4), since updates that were still queued from the first counted as lost a minute ago. **A shard's first update passed a rewind** (NA3), since only used queues noted the timeline. The same gap lay open for up to two seconds after a resume, since a pause forgets the timeline.
  A shard that has noted none now asks at once, and lends nothing to an ordered batch until it has the answer in its log. Without that, 12 of the 14 seeds of the new test failed, and with it none of 102. If the question fails, the shard goes on, or a server that cannot answer it would get nothing.

In the case RW1, a fail-over under load loses 365 charges while a node dies. All were back, once and in order, 3.0 s after the promotion (one run, on four cores).

The events of a queued deletion used to run on the row as a restored database had it. After a rewind they find the row that the lost updates left, as the case RW2 shows. Such a deletion now also keeps the part that it replaces, as a part behind queued events does, so a resync without a rewind sets that first. The random test of resyncs had missed this, because it still took a deletion's events to run after it. Once corrected, it failed without the fix.

## What it costs

In one run of `peak-short.json` on a virtual machine of 32 cores, the command rewound the busiest stand-in, which gets 25,000 updates a second and had lost none. It went through 40 s of kept updates in 16 s, so ten minutes would take about four, during which that database gets nothing.
No update failed, but the callers' p99 over the run was 1.0 s, against 17 to 30 ms without a rewind. The host took 1.4 cores meanwhile. I did not find out whether the search, the two reigns or the catch-up is to blame. The search has no pace, and reads an entity's token once for each page that names it.
