# N190. An outdated copy could still be taken back until the next start

**How it showed.** In a test, a rebuild that an earlier version had begun was finished by this one, and the replica's folder was lost before the next start. That start took the old `replica.damaged` back.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The fix of [N162](N162-outdated-copy-taken-back.md) gave up the old copy only at a start.

**Fix.** It is also given up at the moment when the rebuild ends. It costs nothing.

**Test.** `PardonTest.evenIfNoStartHasSeenItRebuilt`. `orAnEarlierVersionHasRebuiltIt` now covers the rule at a start.
