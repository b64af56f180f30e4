# QC1. Kept updates expired while a replica awaited its promotion

**How it showed.** MariaDB's address led to a read-only replica for longer than `retain_millis`. After the promotion, a rewind brought back none of the 40 charges that it lacked.

**Who found it.** An independent check of the rewind.

**Cause.** The clock of kept updates ran unless a probe missed the database, and that probe only reads.

**Fix.** The clock runs only while a replica that keeps up shows that the database takes the shard's marks. A mark needs a primary with the cluster's stamp. See [the decision](../kept-as-a-log.md).

**Cost.** A node that hears from no working shard lets nothing expire, so an erasure waits there.

**Test.** `KeptClockTest`, `StandingsTest`, and the case QC1.
