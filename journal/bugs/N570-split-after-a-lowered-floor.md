# N570. After an override that lowered a floor, a split still waited for the dead node

**How it showed.** By reading, and then in a unit test. A replica had taken its floor from a node with a longer log. That node fell silent, and an override lowered the floor.
Until the new log had outgrown the lost one, the child of a split ran the restart guard, and so would wait for the silent node, as in [N646](N646-split-after-an-override.md).

**Who found it.** Found by an independent tester of that fix, by reading.

**Cause.** An override has two paths, and the fix of N646 covered only that of a guard which was still waiting.

**Fix.** The other path leaps to unused terms too, so the same rule now holds there. It costs nothing.
A review that lowers a floor without an override is left as it was. It leaps to no new term, and it has just heard every voter.

**Test.** `RestartGuardTest.anOverrideThatLowersTheFloorKnowsItsEntriesToBeNewToo`, and the mutant `lowered-floor-guards-new-children`. It was not shown on real processes.
