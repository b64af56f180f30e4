# A closed history was called whole

**How it showed.** It was found by reading the fix of [ND1](ND1-refused-removal-left-a-gap-in-the-history.md), and not shown on real processes.

**Cause.** `history` waits until the history database has all updates that name it. None names a closed one, so the command would exit 0 without the later ones.

**Fix.** It prints what is there, and fails.

**Test.** `HistoryCommandTest`.
