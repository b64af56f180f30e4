# N899. A key column that was widened under traffic parked later deletions

**How it showed.** A department altered its MariaDB key column while deletions arrived. The table of deleted keys did not follow, and the deletion of a longer key was parked as too long. Nothing was lost.

**Who found it.** Found by an independent tester, who attacked the fix of [N895](N895-add-fails-while-a-table-is-made.md). That fix had caused it.

**Cause.** The comparison of the two key columns now held a lock when it asked for the mapped table's description. During an `ALTER`, MariaDB then refuses, and the node rested for a minute.

**Fix.** That part of the fix is undone: both descriptions come before any lock, and so they wait.

**Test.** `KeyColumnTest.soDoesAComparisonOfTheKeyColumnsForWhoeverIsChangingTheMappedTable`, and the mutant `description-under-a-lock`.
