# OP4. A resync skips `restore` behind an event

**How it showed.** With an event first in the queue, ten totals ended as 301 in place of 321.

**Who found it.** An independent check of the operator's tools.

**Cause.** The resync brought only the event's token, and nothing remembered that a `restore` was owed.

**The fix.** A first fix only refused. Now the queue keeps the part that the event began from, the resync restores that, and the rest goes [through the courier](../repairs-through-the-courier.md).

**Cost.** Room in the backlog for that part.

**Test.** The case OP4. Also `EveryQueueTest`.
