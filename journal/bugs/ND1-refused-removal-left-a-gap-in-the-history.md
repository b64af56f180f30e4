# ND1. A refused removal left a gap in the history

**How it showed.** `database remove` refused to remove a history database, and said that it was listed as before. It lacked 10 of 130 saved updates, and nothing listed them.

**Who found it.** An independent tester.

**Cause.** The command closes a database, compares it, and opens it again if it refuses. A closed database refuses the updates that name it, but a closed history database was only left out of them.

**Fix.** A history database is compared while it is still open. Once closed it never opens again, which placement enforces, so a history can end but has no gap. Refusing all updates during the comparison would have stopped the hospital for minutes.

**Test.** `DatabaseChangesTest`, and the case ND1.
