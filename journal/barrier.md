# One barrier for tied updates

## The problem

A database can lose updates that it has confirmed, and a rewind brings them back later. A tied update that goes in between takes effect before older ones.
A shared row then ends with the older value, or the older update is parked for good, and no alarm says so.

The only guard was PostgreSQL's timeline, which each ordered write named. MariaDB has none, a pause forgot it, `rewind_only_on_command` never read it, and a dump does not change it.
So the guard was missing wherever the unasked rewind was.

## The rule

A tied update commits only in a transaction that sees the confirmed updates before it. Nothing in that rule knows the server, or why it went back.

- A new loan carries all of its shard's witnesses, also those that are not yet logged. The merger names them on the batch's first write (`Barrier`).
- Each transaction of the ordered pass reads them before it applies anything (`Predecessors`). If one is behind, the call fails as in an outage.
- The last write that such a transaction applies then stands for all of them. So while loans go on, a transaction reads one token.
- Within two seconds a shard notices the loss, drops that witness and raises its alarm. From then on it says so with every loan, and the merger offers nothing. It only probes the database, so that untied updates can go out of turn.
- A complete rewind ends the alarm. Otherwise [a resync's sweep](what-a-resync-answers.md) marks it as `answered`, and the order goes on with the oldest update.

## The other options

None of these was built, so there are no numbers.

| option | why it lost |
| --- | --- |
| Only each shard's newest witnesses | Those may be untied updates that were confirmed after the loss, and so are all there |
| The witnesses that a node gathers for repeats | They are seconds old, and the last batch is the likeliest to be lost |
| Let the lanes check too | An untied update may pass anything. Under a strict isolation the lanes would also lock each other's witnesses |
| Hold the order under any alarm | A taken token or a changed row brings nothing back, and the decision that settles it is itself an update in order |
| Hold the order until the alarm ends | A resync waits for the queued updates before it clears the alarm, and one that leaves a row keeps it |

## The cost

Each ordered transaction has one more round trip. PostgreSQL had one for the timeline already.
After a loss that is not rewound unasked, tied updates wait for the operator. Where the connector cannot tell tied from untied, all of that database's updates do.

## What it cannot see

Witnesses are a sample, so a fence of which only older rows are deleted passes.
