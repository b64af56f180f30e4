# OP4. A resync skips `restore` behind an event

**How it showed.** With an event first in the queue, ten totals ended as 301 in place of 321.

**Who found it.** An independent check of the operator's tools.

**Cause.** The resync brought only the event's token, and nothing remembered that a `restore` was owed.

**The fix.** It is refused, and not yet mended. The resync leaves such an entity as in [DC8](DC8-resync-books-a-charge-to-another-insurer.md), and exits 3. `reconcile --keep part` then runs `write`, `restore` and the events. The case expects the resync to finish alone, so it cannot tell yet.

**Cost.** An operator must decide.

**Test.** The case OP4. Also `ResyncPlanTest`.
