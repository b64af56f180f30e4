# TB21. The Java client kept a way that lost large packets

**How it showed.** Every update of 4 KB ended as unknown, beside two nodes that the client reached.

**Who found it.** An independent check of the connectors.

**Cause.** Each new connection answered its small greeting, and so counted as good.

**Fix.** A direct way that falls silent twice within a minute is shunned for 30 s, if a detour works.

**Cost.** Where no detour works, the second reconnection comes 1.4 s later.

**Test.** `DetourTest.aWayThatAnswersGreetingsAndKeepsFallingSilentIsShunnedForAWhile`, and the case TB21.
