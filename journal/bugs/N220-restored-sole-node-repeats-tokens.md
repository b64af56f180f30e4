# N220. A restored cluster of one node lets its tokens go back

**How it showed.** By reading, and then in its case. The only node starts on an earlier copy of its data folder, as two of its own messages advise, and gives a lower token than before. Even an override changed nothing until the next start.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The copy looks just like the disk that the node stopped with, and there is no other replica to ask. An override made tokens leap only in a new reign, and ended none of a sole voter's.

**Fix.** The node notices the copy by [its note](../evidence-outside-the-disks.md), or after a reboot by [the databases' marks](../marks.md), and waits for the override. Step 1 below no longer holds: a node that has rebooted waits for the first database.

**What was believed before.** In part. An override now makes a sole voter leap at once, above all that the databases hold, and the two messages say to run it. A restore that nobody tells of is still open, and **no fix for it is possible** within the promises:

1. Stop the node, and call its folder S. Take every database down. Start the node. It must serve, since a database that is down delays nobody. A client locks an entity, and gets the token t.
2. Stop the node, put S back, and start it. A new client locks that entity, and gets the token u.
3. Both starts had the same folder, the same config, no database, no other node and the same request. No promise may rest on a clock, so both may also have read the same time.
4. So t and u are two independent draws from one distribution, whatever the node does, and u is above t in at most half of all runs.

Each way out adds one of the inputs that step 3 leaves out:

| way | why it was not built |
| --- | --- |
| A leap at every start | The start on the copy leaps just as the first one did, so the argument holds. Leaps of 2^40 would also use up the tokens in some 5,000 starts |
| A random leap at every start | It makes an *equal* token unlikely, and every reign but the first already begins at one of 2.5 million places for that reason. It makes a *lower* one no less likely |
| The wall clock as a lower bound for tokens | It fails with a clock that is behind. To last a century below 2^52, the bound may rise by 1.4 million tokens a second. A start takes 10 million, so quick restarts outrun it. And one clock that is far ahead would use up the tokens for good |
| Asking the databases at every start | One that is down would stop the node. Asking only those that answer leaves the run above as it is. None knows of a token that was granted but not delivered. And an entity whose lost update was delivered would park all the same, since its next write names another predecessor |
| A leap once a database is found ahead | By then a token has gone back, and the alarm already tells the operator |
| A file's inode or time of change | It shows some copies, but no snapshot of a disk. And a `chown` looks like a copy |
| A counter in a file outside the data folder | It would catch a restore of the folder alone, since it adds an input that the copy lacks. It misses a restored machine or volume, where it goes back too, and a restore onto a new machine, where it is absent as after any move. A node is given no second durable place, so it would need a new setting, and two files to keep in step through a crash. It narrows the fault, and does not close it |
| Waiting for the operator at every start | It is sound, but no crash or power cut would heal by itself any more |

None of them would bring back the updates that the copy lacks.

What can be done is to say it. The only node of a cluster now warns in its log at every restart that it cannot tell, and names the two commands. That costs nothing.
An entity whose lost update was delivered is parked with an alarm at its next update, and `database verify` lists all of those. Until then a read gives the copy's value. Of a lost update that was never delivered, no trace is left anywhere.

**Test.** The cases N220 and Z9, and `RestoredSoleNodeTest`. N220 demands a refusal with its reason, and after the override a higher token, the alarm, and that `verify` fails. Mutant: `sole-voter-keeps-its-tokens`.

An independent check read the fix, and found no fault in it.
