# CO6. Waits behind a long backlog stopped the shard

**How it showed.** While a database took one entity's 60,000 updates, for which 1,500 writers waited, other patients' calls took 4.4 s or failed.

**Who found it.** An independent check of the core.

**Cause.** After each batch, each wait read the chain from its start, stepping over all that had been delivered.

**Fix.** [One design](../waiting-budgets.md) mends ST1, CO6, ST2 and ST5. The chain is read once for each batch, from where the last read ended. Only the waits whose updates have left it are woken. The longest other call then took 0.7 s.

**Test.** `ManyWaitsTest.theWaitsForOneEntityShareTheirLooksAtTheBacklog`, and the case CO6.
