# R5. A disk from the one-node time served alone, and could displace two good disks

**How it showed.** A cluster had grown from one node. After a power cut the first node returned first, on a disk from before the growth. It gave stale reads, and saved an update under a token that had been given before.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The guard asks only those whom the disk names, and that disk names nobody. With the same config file, such a start is the very start of a true one-node cluster.

**Fix.** So the config file must differ. `nodes add` refuses to grow a one-node cluster until that node's file lists `peers`. It reads the file anew, so no restart is needed.
A node whose charter makes it a sole voter opens nothing until all its `peers` have answered, or one has given it a charter with other voters. And a replica whose disk names nobody else must hear the voters of that charter.

A one-node cluster that lists peers now waits for them at each start, and its log says so. A cluster that grew under an earlier version is covered once its first node lists a peer.
The models begin with three voters, so they do not check this rule. The growth checker now writes the config files before it adds nodes, and not only afterwards.

**Test.** `AddedNodesTest.aSingleNodeGrowsOnlyOnceItsConfigListsAPeer` and `aSoleVoterOpensOnlyOnceThePeersOfItsConfigHaveAnswered`, `RestartGuardTest.aDiskThatNamesNobodyElseMustHearTheVotersOfTheCharter`. Case: `lab/cases/run R5`.

An independent check saw all three tests fail without the fix. It grew one node to three by hand, as docs/growing.md says: the first try was refused, and the second, after an edit of the file and no restart, succeeded.

**On our own engine** the last part of the fix was missing at first: the charter's voters were asked, but not waited for. That came out when each old defect was planted anew for [the gate](../engine-acceptance.md).
`Survey.toHear` now has the rule. Test: `ForgottenPastTest`. Mutant: `raft-sole-voter-hears-the-charter`.
