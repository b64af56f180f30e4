# TS1. A dead holder starved other clients' reruns

**How it showed.** An application was killed 10 s into a rerun. After its lease had ended, another's update of 300 ms failed after 30 s, while 2,805 later calls were saved. An independent check of the changes for speed showed it on real processes.

**The cause.** After a rerun's turn, others could pass all reruns for up to three times as long as that turn had taken.

**The fix.** We undid the passing, so waiters are served in order of arrival again.

**The cost.** Many slow clients delay the others as they did before. [A busy entity among slow callers](../busy-entity.md) has the figures.

**The test.** The simulator's `LeaseCheck` again lets nobody be overtaken but a caller that waits for delivery. The case TS1 shows it on real processes.
