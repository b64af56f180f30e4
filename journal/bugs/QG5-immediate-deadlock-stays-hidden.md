# QG5. A deadlock that took no time stayed hidden

**How it showed.** An invoice was acknowledged and called applied, and was never written.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** Only its time gave a swallowed error away. PostgreSQL reports a deadlock of two lock upgrades at once.

**Fix.** The server's notices show that a handler of every error has had one, and the transaction is then run again. [Applied means that the update has run](../applied-means-run.md) has the options and the cost.

**Test.** `SwallowedErrorTest`, and the case QG5.
