# KY2. A restored cluster called an update applied that `reconcile` had passed over

**How it showed.** An update was queued in a backup. It was then parked and refused, and `reconcile --keep part` passed over it. After the restore its wait said `applied`. With `--value` the wait was unknown, unless the backup had the decision too, which was not tried.

**Who found it.** It was a known rest of [RS2](RS2-restore-calls-a-later-give-up-applied.md).

**Cause.** The fence had a higher token and no trace of a give-up, which was taken for proof of delivery.

**Fix.** The repair tells the database which runs of tokens it passes over. A run is cut into aligned blocks whose sizes are powers of two, and each leaves a trace for ten years. A repeat whose token lies in a block counts as given up.

**What was dropped.** A trace for each update has no bound. One for the entity would put its delivered updates in doubt for years.

**Cost.** Each run writes up to about a hundred rows, and usually a few. A batch with repeats reads twice as many slots, and takes one more round trip for each repeat of an entity that has such a run. The time was not measured.

**What remains.** Updates that a database had and lost before a resync are [LA2](LA2-restored-cluster-calls-a-lost-order-applied.md). The stand-in store keeps no traces of give-ups or of runs that were passed over.

**Test.** `KeySlotsTest.justTheUpdatesThatARepairHasPassedOverAreToldToLackTheirData`, `RepairTraceTest`, and the case KY2.
