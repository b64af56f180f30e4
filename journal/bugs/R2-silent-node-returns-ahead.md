# R2, G4. After an override, the returning node acknowledged entries that it did not store

**How it showed.** The silent node's snapshot held entries that the override gave up. It came back `up`, and an update that it had acknowledged was lost with one other disk.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** JRaft takes entries up to its applied index for old ones, and answers success. The check for another history skipped everything below the snapshot, and every snapshot that a leader sent.

**Fix.** `Divergence` compares the terms. A leader's entry within the snapshot that has a later term than the snapshot's end proves another history. So does a leader's snapshot
that ends among the replayed entries, in another term. The node then stops with exit code 70, as for damage, and rebuilds that replica at its next start. The old files are kept in `replica.damaged`.
It may stop once for each such shard. The models have no override, so they do not check this rule.

**Test.** `DivergenceTest`. Mutant: `snapshot-hides-another-history`. Cases: `lab/cases/run R2 G4`, which also show that the replica uses the rule.

An independent check read the rule for ways to stop a sound replica, and found none. It reran the case G4, which said `gone`. No test in the suite shows that the replica uses the rule.
