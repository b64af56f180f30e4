# N961. `reconcile --all` called all settled, and left rows to be parked

**How it showed.** 300 rows were changed in SQL, while about 40 updates a second went on. In four runs the command exited 0 with "Not settled: 0", and 11, 6, 6 and 4 entities were parked a moment later.

**Who found it.** An independent check of the repairs.

**Cause.** Between its commit and its parking, an update makes its entity lag, and one that lags has no reason to be reconciled. It was left out of the list, or counted as settled.

**Fix.** An entity that lags is looked at again until it is parked, or its token in the database has moved. Before the question that takes 5 s at most, and the rest are counted. Afterwards they are unsettled.
The digest could have told at once, but an imported row has none, and a conflict shows in no row.

**Test.** `RepairsTest`, and the case N961.
