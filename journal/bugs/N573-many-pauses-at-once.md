# N573. More than eight pauses at once blamed healthy nodes

**How it showed.** Twelve databases that hung were paused at once. Four commands exited with 3, and said that a healthy node may be a frozen leader. The databases were paused all the same.

**Who found it.** Found by an independent tester of the fix of N420, by reading.

**Cause.** A node runs eight checks of databases at a time and turns further ones away, and a pause counted as a check. Since [N420](N420-pause-rested-on-a-clock.md), a node that does not confirm makes the command fail.

**Fix.** Pauses have places of their own, as many as a cluster may have databases. Each holds one of the node's threads for blocking work while it waits.

**Test.** `DatabaseCheckServiceTest.allDatabasesMayBePausedAtOnce`, the mutant `pauses-count-as-checks`, and `lab/cases/run N573`.
