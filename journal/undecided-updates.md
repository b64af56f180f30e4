# Updates that the fence cannot decide

## The problem

A courier offers an update again whenever it has had no answer, and the fence makes that harmless. A fence can go back without its data, though: it is dropped, emptied or put back, wholly or in part.
An update whose commit was never confirmed then follows the fence's token once more. DC14, DR23, TC9, BK2 and JB2 each booked a charge twice in that way.
[N712](bugs/N712-backup-keeps-the-note-of-a-lost-fence.md) had shown that no rule can tell whether such an update arrived. It was wrong to conclude that it must then run.

## The rule

An update is parked as `UNDECIDED` if all three of these hold.

1. **It may have been committed.** A target remembers its own commits that got no answer (`UnansweredWrites`). A courier adds what an earlier reign queued, and what it lent to a merger that vanished or got no answer (`EarlierOffers`).
2. **The fence has gone back.** Either an operator's repair has logged that, or the very transaction finds a witness of any shard behind, or the table of digests ahead of the fence (`RepeatGuard`). The first parking logs the doubt, so that it outlasts the repair of those tokens.
3. **A second run would show.** That is so for an event, and for a department's own `write` or `delete`. A part in a table only sets a state, and a mapped row that holds it already is not written again.

The operator looks for its effect, and either gives it up or runs it with `retry --undecided`.

A database that went back whole looks the same. At first its undecided updates outlasted the resync too. With one change of leader in the outage that was the whole backlog, which a resync promises to deliver.
So a plain resync under the alarm freed them, as the operator's word that the data went back. That was a guess, and [booked a charge twice](bugs/LA4-plain-resync-books-an-undecided-charge-again.md) when the operator just followed the alarm.
Now only `resync --data-went-back` frees them. It frees none that were queued at `create-tables` or `--only-fence-lost`.

## The other options

None of these was built, so there are no numbers.

| option | why it lost |
| --- | --- |
| One table for the whole fence | It needs a migration in every department, and one table can go back too. A note for each table and a second listing were smaller |
| Doubt every update that was ever offered | A courier keeps offering while the fence is missing, so nearly all that was queued meanwhile would wait for an operator. Only the target knows that those offers never reached a commit |
| Let the resync leave such entities alone | A first update has no token for it to withhold, and TC9 has no resync at all |
| Let the courier read its own witnesses first | The fence can go back between that read and the offer. And a quiet shard's witnesses are old, where another's would show the loss |
| Let an unchanged row prove that its events did not run | A repair may have written that row, or noted its digest anew |
| Count each commit beside the stamp | It would be exact while that table survives, but adds a write to every transaction |

## What it cannot see

This was so until [a second copy of each token](second-copy-of-tokens.md) was built. It still is if the stamp's table is put back with the fence.

A fence may be put back to a state that lacks nothing but the unconfirmed update. Unless the table of digests or an emptied table shows that, it looks just like a commit that failed, and the update runs again.
Witnesses are a sample of the latest confirmed writes, so the same holds if only older rows were deleted along with it.

After a cluster's restore, everything that the backup has queued is unconfirmed. A fence that is put back to the moment of that backup lacks nothing else, so its whole queue runs again: the case LA5 with `FENCE_ONLY=1` booked 240 charges twice.
The same case without that variable, or any restore in which the queue had not been delivered, gives the cluster the same log and the same fence, and there the updates must run. A shard's mark does not tell the two apart, since it is written before a batch and not with it.
A second copy of each token beside the stamp would show it, for twice the fence's writes, until someone puts back both tables. So it is an assumption that nobody puts a fence back alone without saying so.
