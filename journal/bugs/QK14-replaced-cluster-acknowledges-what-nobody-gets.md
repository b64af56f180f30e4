# QK14. A replaced cluster acknowledged what nobody got

**How it showed.** A cluster was restored elsewhere while its old nodes still ran. They raised the alarm that the fence was another's, and went on acknowledging charges for it.

**Who found it.** An independent check of the known issues.

**Cause.** The alarm belonged to the node, and commits did not heed it.

**Fix.** When a mark is refused, the node reads the stamp. If that is of another founding, and the database has ever taken this shard's marks, the leader logs it as taken over. From then on updates that name it are refused with `BACKLOG_FULL`, which every client already takes as final.
The note is replicated, so a restart or an outage does not undo it. The next mark that the database takes ends it. Silence logs nothing, and a cluster that is yet to take a fence over has never marked it.

**What was not built.** A flag in the node's memory would have been forgotten by a restart, and unknown to the next leader.

**Cost.** A refused mark takes one more read. A database that is restored from a backup with a predecessor's stamp refuses updates until it is taken over again, since that looks just like the predecessor taking it back.

**What remains.** A shard learns of it by its next mark, within about a second. Old nodes that cannot reach the database never do.

**Stored data.** `LineageNote` and `LineageImage` have the field `taken_over`.

**Test.** `ReplacedClusterTest`, `KeepingMarks.aClusterLearnsFromItsMarksThatAnotherHasTakenOverButNotFromAPause`, and the case QK14.
