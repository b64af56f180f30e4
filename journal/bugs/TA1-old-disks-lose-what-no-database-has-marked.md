# TA1. Old disks lost what no database had marked

**How it showed.** With the only database paused, two nodes saved an update and rebooted on earlier copies. A read gave the old allergy, with no alarm.

**Who found it.** An independent check of the core.

**Cause.** The database's mark was no newer than the copies, and its answer ended the wait all the same.

**Fix.** Marks move on every second, and the shard logs which databases take none. Only a database that was getting marks ends the wait. If none was, an operator must confirm the disks. See [unmarked times](../unmarked-times.md).

**Cost.** One transaction a second for each node and database, and a person after a power cut that follows an outage of all databases.

**Test.** `MarksTest`, `MarkReadingsTest`, `MarkCheckTest`, the model `silence`, and the case TA1.
