# QG6. A conflict of snapshots showed a sound database as down

**How it showed.** With `innodb_snapshot_isolation`, a sound MariaDB got 187 new connections, and was shown as down in 24 of 78 looks.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** Error 1020 was unknown, and so an outage.

**Fix.** It is a conflict, and the transaction is run again as after a deadlock.

**Test.** `PassingErrorsTest`, and the case QG6.
