# N504. A budget that shrank below a parked chain refused all of a healthy database's updates

**How it showed.** Once the budget had shrunk to an eighth, one parked entity had all others refused with `BACKLOG_FULL`.

**Who found it.** Found by an independent check, by reading the fix of [C6](C6-one-parked-entity-refuses-all.md).

**Cause.** The others' room was measured from the budget, which follows the disks and the number of replicas, while a parked chain stays as large as it is.

**Fix.** When a queue is over its budget and its database is up, a fetcher looks whether the backlog holds nothing but parked chains. If so, the other entities get a quarter of the budget on top of what was there then.
That mark never rises within a reign, so updates that are parked later make no more room. A database with more than 1,000 parked chains is treated like one that is down, and its budget holds as before.
The cost is disk: such a backlog can grow by a quarter of its budget, and again after an election, if what it took in was parked too. No format changed.

**Test.** In `ParkedBudgetTest`, `alsoIfTheBudgetShrinksFarBelowWhatIsParked` and the three tests after it, and the mutant `shrunken-budget-refuses-all`. That class now sets its budget through the disk's share, at the same size. It has no case.
