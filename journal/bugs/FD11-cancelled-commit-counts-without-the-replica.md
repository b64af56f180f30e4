# FD11. A cancelled commit counted without the replica

**How it showed.** After `KILL QUERY`, a commit that waited for a semi-synchronous replica succeeded. A fail-over then lost the charge.

**Who found it.** An independent check of the connectors.

**Cause.** MariaDB gives neither an error nor a warning for that.

**Fix.** Where such replication is on, the transaction is committed by `CHECK TABLE` of a table that needs no right. That statement commits first, and then reports the interruption. A `COMMIT` inside a block was tried first, and failed: the server forgets the kill after each statement. `Rpl_semi_sync_master_no_tx` does rise on 10.11.19, but counts every session's commits.

**Cost.** That way of committing needs MariaDB 10.6. MySQL keeps the plain `COMMIT`, and was not tested.

**Test.** `MariaDbCommitTest`, and the case FD11.
