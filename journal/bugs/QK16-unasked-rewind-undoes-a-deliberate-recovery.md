# QK16. An unasked rewind undid a deliberate recovery

**How it showed.** PostgreSQL was recovered to a restore point without a pause. The five wrong charges came back, and their invoices went out twice.

**Who found it.** An independent check of the known issues.

**Cause.** A recovery raises the timeline just as a promotion does.

**Fix.** A server keeps its recovery target until it restarts. One that has a target, or has been restarted cleanly since its timeline rose, is no proof. See [the decision](../proof-of-a-fail-over.md).

**Cost.** A standby with a leftover target in its settings needs the command, and so does one that is shut down and started before a node has seen it promoted.

**Test.** `RewindTest.aLossThatNoFailOverExplainsWaitsForTheCommand`, `ServerEpochTest`, and the case QK16.
