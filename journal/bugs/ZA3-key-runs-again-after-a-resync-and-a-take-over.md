# ZA3. A key ran again after a resync and a take-over

**How it showed.** A keyed increment was delivered. Its database was restored, and a resync brought the sum back. Within the key's lifetime the nodes were lost too, and a new cluster took over. The repeated request then counted twice.

**Who found it.** An independent check of the fix of [TC6](TC6-restore-runs-a-newer-key-again.md).

**Cause.** The database's restore takes the key's hash away. The resync brings the effect back without it, and the fence still claims to have every key. Every step of `reconcile` that goes past updates does the same.

**Fix.** Every repair of a fence that went back, and every one that passes over updates, leaves one trace that stands for all the entity's keys (`Repair.traced`). If the repair writes nothing, the next update brings it. A cluster that has lost receipts asks for this trace beside the key's own. It counts only until it expires, since an expired slot may stay for years.

**What was dropped.** Resetting `KeySlots.SINCE` would put the keys of all entities in doubt after one repair. Asking the shard for the lifetime of keys in a step of its own changed the schedule of the seeded tests, and showed that a repeated last step of `reconcile` can list a passed update twice. That loses nothing, and was left.

**Cost.** Such a repair writes one more row for each entity. If the entity also loses receipts, its callers' own keys are unknown until twice the lifetime of a key has passed since the repair. The time was not measured.

**What remains.** A repair in the middle of an upgrade leaves no trace.

**Test.** `RepairTraceTest`, `RestoredTest.aKeyThatARepairHasGonePastNeverRunsAgain`, `KeySlotsTest`, `StoreMarksTest`, and the case ZA3.
