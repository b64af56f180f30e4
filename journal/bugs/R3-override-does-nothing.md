# R3. The override did nothing for a replica that had its floor, and could go on without a node that answers

**How it showed.** A follower had heard of an entry that was never committed, and its holder then died for good. After three overrides the two good disks still had no leader, and status did not say why.
And with a node's replication port blocked, the override said "Silent: none", and went on without what that node held.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The override went by whatever each replica happened to have heard: it kept the marks of nodes that had fallen silent, and skipped any node that it had not heard.

**Fix.** `Overriding` asks afresh, and goes by exactly the nodes that answer the command. A replica that cannot hear one of those within two seconds goes on waiting. The command tries for 15 s,
then names the node and exits with 1. A floor that only a silent node has reached is lowered, and terms leap, as they now do at every override. Status says whom such a replica waits for.
The answer to `OverrideGuard` gains a field. The models have no override, so they do not check these rules.

The tests that override a replica directly now repeat the call while it reports an unheard node, as the command does. What they check is unchanged.

**Test.** `RestartTest.anOverrideLowersAFloorThatOnlyTheSilentNodeReached` and `anOverrideDoesNotGoOnWithoutANodeThatAnswersTheOperator`, `RestartGuardTest.anOverrideDropsTheLogOfANodeThatHasSinceFallenSilent`.
Mutant: `override-skips-answering-node`. Case: `lab/cases/run R3`.
