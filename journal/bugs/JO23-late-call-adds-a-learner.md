# JO23. A late call of placement may add a learner

**How it showed.** Only by reading [the design](../placement.md). A deposed leader of placement may have a shard add a learner that no step names, and restarts then wait for that node too.

**Who found it.** An independent reading of the journal.

**What was tried.** The code was read again, and no run was made. `Reshaper` refuses a call from an older charter than its own. So the shard's leader must have missed the charter that called the move off, and yet get the old call after the move was undone. The shard's next move or split lets the learner go. Nothing was changed. Dropping a learner that the charter does not name was rejected, since a leader with an old charter would then undo a rightful move.
