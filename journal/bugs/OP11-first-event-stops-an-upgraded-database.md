# OP11. The first event stops an upgraded database

**How it showed.** A ready-made table from commit cffc0f2 was given events. The first never arrived, and an alarm called the fence missing.

**Who found it.** An independent check of the operator's tools.

**Cause.** That commit had no table for events' tokens. Once the options had events, a table that had never existed passed for a lost one.

**The fix.** The table is made while no event can have needed it: by a node's first empty batch, and by the check of the options that bring the first events. If it is missing after that, the check says `PROBLEM`, so `set` refuses.

**What was not done.** Making it whenever the stamp has no note of its rows. Earlier versions left no such note, so that would take silence for proof.

**Cost.** The check of such options may make that one table.

**Test.** The case OP11. Also `WholeFenceTest`.
