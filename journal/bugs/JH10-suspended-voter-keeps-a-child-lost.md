# JH10. A lost child is not founded beside a suspended voter

**How it showed.** A converted folder held an unfinished override, and a voter was suspended. The lost child was never founded.

**Who found it.** A test, on the way to the new engine's gate.

**Cause.** A split takes effect only on the very members that it names. The one for a lost child left out which of them were suspended.

**The fix.** Both kinds of split get their members from `ReplicatedLog.onOwnVoters`.

**Cost.** None.

**Test.** `SplitHistoryTest`. It has no case.
