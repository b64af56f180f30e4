# LB1. A backup took every leader down

**How it showed.** With `backup/` on a volume of its own, each leader that was asked for a shard said that its disk had failed, and closed all its replicas.

**Who found it.** An independent check of the engine in the field.

**Cause.** The loan's hard links could not lead to another volume, and the store recorded any error in linking as its own failure.

**Fix.** An error in the loan's folder fails only the loan, and the command names it. Loans, and the copies for a restore from a data folder, lie in `shards/`, beside the files that they link. A restored node copies its seeds if it cannot link them.

**Cost.** None.

**Test.** `StateStoreTest.aCopyThatCannotBeMadeLeavesTheStoreSound`, and the case LB1.
