# QD1. A restore from a survivor called an undelivered order applied

**How it showed.** A leader logged an order that reached no other node. The others went on, delivered a later order of that patient, and were lost. The cluster was restored from the first node's folder. The caller's repeat was acknowledged, and the order never arrived.

**Who found it.** An independent check of the operator's tools.

**Cause.** `Restored.wentOnFrom` took any higher token in the fence for proof that the old cluster had delivered a queued update. That holds for a backup, which has only committed entries. A node's folder is replayed to the very end of its log.

**Fix.** `VoidableTail` notes which updates were still in memory at that end, since a leader shelves only committed ones. For those, a row's token is proof only if it lies in a reservation that they use themselves. Any other parks the entity as `DATABASE_AHEAD`, as after an override.

**Not chosen.** Doubting everything after the snapshot would park a whole backlog that the other nodes had delivered. The log's last ceiling is no safe bound, since its reservation may be void too, and the next leader then gives out those very tokens.

**Cost.** An entity that was updated in the survivor's last two seconds, and again under a later leader or reservation, waits for a decision even if the first update had arrived.

**Test.** `VoidableTailTest`, and the case QD1.
