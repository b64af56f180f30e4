# QK16. An unasked rewind undid a deliberate recovery

**How it showed.** PostgreSQL was recovered to a restore point without a pause. The five wrong charges came back, and their invoices went out twice.

**Who found it.** An independent check of the known issues.

**Cause.** A recovery raises the timeline just as a promotion does.

**Fix.** A server that has a recovery target in its settings is no proof. See [the decision](../proof-of-a-fail-over.md).

**Cost.** A standby with a leftover target in its settings needs the command.

**Test.** `RewindTest.aLossThatNoFailOverExplainsWaitsForTheCommand`, `ServerEpochTest`, and the case QK16.
