# A1, E1. A valid history parked for good under a unique key

**How it showed.** With `bed UNIQUE`, half of the patients stayed parked after an outage, and a third without one. Every step had been valid when it was committed. Nothing was lost, but each update had to be given up by hand.

**Who found it.** Two independent trials, one of a hospital's day and one of the faults that similar systems have had.

**Cause.** Updates of different entities were delivered in no common order, so a bed's later patient could land before an earlier one's whole stay.

**Fix.** Such a database gets [all shards' updates in the order of commits](../commit-order.md), and what a key refuses is tried again by itself. Its new updates wait for its backlog, and for any shard that is away.

**Test.** `CommitOrderTest`, `ConflictTest` and `TiesTest`, the cases A1, A6, A7 and E1, and several mutants, such as `each-shard-keeps-only-its-own-order`.
