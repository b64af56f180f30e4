# ST5. Refused waits flooded the shard

**How it showed.** While the lab was down, the median update for billing took 1,974 ms, against 3 ms before.

**Who found it.** An independent check under stress.

**Cause.** A wait beyond the limit was refused only after a round and a read, and the Java client sent each again three times a second.

**Fix.** [One design](../waiting-budgets.md) mends ST1, CO6, ST2 and ST5. The shard refuses before its intake. The client queues refused waits by shard and databases, and sends only a few until one is taken.

**Cost.** A wait that was refused may hear of its delivery a few seconds late.

**Test.** `ManyWaitsTest.aWaitThatHasNoRoomIsRefusedWithoutARoundOrARead`, `DepartmentCallsTest.ofManyWaitsThatAreTurnedAwayOnlyAFewAskAgainUntilThereIsRoom`, and the case ST5. That passed once on 32 cores, and once in four runs on 16. The other three, and three on eight cores, could not carry its load even before the outage, and so could not tell.
