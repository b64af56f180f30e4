# Times in which no database is marked

## The problem

The case TA1 lost an acknowledged update with no alarm. Two nodes rebooted on copies, and the only database had been paused, so its [mark](marks.md) was no newer than the copies.
[An earlier entry](what-old-disks-can-hide.md) showed that such a run looks just like a power cut, and left it open, because asking a person after every power cut seemed the only cure.

That argument proves less than it seemed to. It is only a power cut *in such a time* that looks the same, and the disks can know that they are from one.

## What was built

| rule | what it says |
| --- | --- |
| `idle_shards_mark` | An idle shard already logged an entry every second. Its leader now marks that entry, so a copy is behind a mark a second later, whether or not anything is saved |
| `silence_is_logged` | A database that has been owed a mark for 1.5 s is logged as silent, until it takes one. Each replica keeps that, and the pauses, in its file `lineage` |
| `silence_is_kept_apart` | Only a *witness* ends the wait: a database that the disks show to have been getting marks. If there is none, the shard waits for `nodes confirm-disks` |
| `latest_disk_names_witnesses` | The guard's answers carry that file, and the latest one counts |
| `reviews_wait_too` | A replica whose floor has vanished lowers it only after the same wait |

A confirmation counts only for the wait that is under way. It needs no database, so it also ends XB8. A mark beyond the logs still outweighs it.

[The model](../lab/models/silence.pml) holds with these rules in 1.0 million states, and breaks without each. Unlike the model of the marks, it excuses no lost update. It has one assumption, without which it breaks too: the best disk that is left is not from the last second in which the answering databases were marked.

## What the model showed to be wrong

| the guess | what is wrong with it |
| --- | --- |
| The assumption is about the copies | The third node's own disk is as good as a copy from the moment at which it fell behind. If that was in the last second, it reaches the marks and lacks the update |
| Each replica can go by its own disk, if the one with the best log goes first | That one may never have restarted, and then asks nothing. Two copies from before an outage believed the stale mark, and elected a node that had been cut off during it |
| It is enough to log that *all* databases are silent | One that was down before the copy, and is back for the reboot, then vouches while the one with the later marks is down. That was the rest of DC2 |

Reading the guard beside the model showed that its reviews lowered a floor without asking for the marks at all, though the older model already had that rule.

The case found two more, once it also put the latest disk back. The placement group, which has no marks, had gone on from the old disks, and the node with the latest disk then stopped at a contradiction. The group now waits while its node's shards do.
And a replica kept the answer of a peer that had stopped for the swap, so a confirmation could have ended the wait on the old logs. It now forgets that answer.

## Options

| option | why not |
| --- | --- |
| Every reboot of most machines waits for a person | Every power cut would keep a hospital waiting until somebody comes. It is the setting `confirm_disks_after_reboot`, for those who want no assumption |
| Log a silence at the first failure | A power cut seldom reaches all machines in the same millisecond, and a database that died first would make it wait. The 1.5 s widen the assumption by as much. They were chosen, and not measured |
| Mark before each acknowledgement | Every update would wait for a database |
| Mark at the idle tick, before that second's entry | All shards would send at the same instant, but the mark would be a second older. They replay that entry together anyway, and their marks are gathered for 8 ms |
| Stamp a database that has never had an update, so that it can be marked | A database that is listed by mistake would be claimed. So until the first delivery, any database that was answering is a witness |

## The price

Each node makes about one transaction a second in each database, even when idle. Whoever stops all databases, and then most machines, must confirm the disks after the start. Stopping the nodes first avoids that.
The look after a leap of the clock, and the look for a restore that lost adopted rows, are gone, since every second now has one.
