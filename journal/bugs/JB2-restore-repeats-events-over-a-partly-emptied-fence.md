# JB2. A restore repeats events over a partly emptied fence

**How it showed.** As BK2, but one row of the fence was left. `backup resume` exited 0, and one event made two charges.

**Who found it.** The journal had stated it, as JW1, and an independent check showed it.

**Cause.** Nothing read the backup's witnesses before its queue was offered.

**The fix.** Every update from the backup is a possible repeat, so its transaction reads them, and it is [undecided](../undecided-updates.md) if one is behind.

**What was not done.** Refusing to stamp while a witness is behind. After the loss of a site the databases are often restored too, and the cluster must serve before it can resync them. Stamping destroys no witness.

**Cost.** As for TC9.

**Test.** The case JB2. Also `WholeFenceTest`.
