# XD2. A write with a wait is saved in the middle of an upgrade

**How it showed.** While a node ran 37e73a2e, two patches with `wait_for` were not refused. The one that was read got 200, with the state `timed_out`. That breaks P113.

**Who found it.** The promise check's plan `upgrade`, with seed 1. An independent tester had foreseen it.

**Cause.** By reading, the fix of RC2 moved the check of a wait to the leader, into a field that an older leader ignores.

**Fix.** It is still open.
