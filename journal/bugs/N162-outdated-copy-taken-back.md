# N162. An outdated copy could be taken back in place of a lost replica

**How it showed.** In a test, a replica that an earlier version had set aside was rebuilt, and its folder was later lost. The next start took the old `replica.damaged` back, so a lost disk passed for a kept one.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** [`Pardon`](X1-one-patch-destroys-a-shard.md) asked only whether the replica's folder was empty now.

**Fix.** A start that finds the replica rebuilt marks the old copy as this version would, and such a copy is never taken back. It costs nothing.

**Test.** `PardonTest.norOnceTheReplicaThatWasRebuiltInItsPlaceIsLost`.

An independent check found that [a rebuild which ended after the last start](N190-outdated-copy-outlives-a-rebuild.md) was left out.
