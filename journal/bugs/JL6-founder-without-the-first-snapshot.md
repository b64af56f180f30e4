# JL6. A founder without the first snapshot counts as sound (no loss reproduced)

**What was suspected.** After an override, only one voter may hold the new history's first snapshot. If its disk is lost before the others have fetched it, the shard was thought to need a restore.

**Who found it.** A reading of the second engine.

**What was tried.** A test founds two voters without the snapshot, trusted or guarded, and starts its holder empty. Nobody is elected, since no replica helps to elect a log that is behind the first configuration. The empty replica names its disk as lost. So the shard waits, and answers nothing.

By reading, a second override then goes on from the best copy that is left. A founder without a snapshot offers no copy (`Remains`), and each node keeps its earlier copy until the new history has gone on (`Sealer`). What only the lost disk had is lost with it, whatever the others count as. This part was not run on real processes.

**Fix.** Nothing was changed.

**Test.** `GuardTest.foundersThatLackTheFirstSnapshotElectNobodyAndNameItsLostHolder`, which passes on the unchanged engine.
