# QK4. After a fail-over, MariaDB lacked charges until a command

**How it showed.** A replica that had fallen behind took over, and ten charges stayed missing until `database rewind`.

**Who found it.** An independent check of the known issues.

**Cause.** MariaDB gave no proof of a fail-over.

**Fix.** A promoted replica names the server that it followed. See [the decision](../proof-of-a-fail-over.md).

**Cost.** Each node asks MariaDB three short questions every two seconds, and a former replica four.

**Test.** `RewindTest.aStandbyThatTakesOverOnTheSameTimelineIsHealedUnasked`, `ServerEpochTest`, and the case QK4.
