# R1. An old disk beside a lost one lost updates with no alarm

**How it showed.** Two nodes saved an update while the third was down. One came back on a backup and the other on an empty disk. The shard went on by itself without the update,
and gave its token again. The case is `lab/cases/R1-old-disk-and-lost-disk`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The restart guard counted only disks that were known to be lost. The model assumed the fault away. With that assumption removed, it breaks under the old rule:
`lab/models/check lost_beside_doubted_waits` tells the story.

**Fix.** A disk goes back only across a start. So a replica is *in doubt* from its start until it has a floor, and after that while no log in the answers reaches that floor (`Doubts`).
No replica takes or lowers a floor while two voters are in doubt and one of them has lost its disk. The kept disk must wait too, or it would go on with the third.
Status raises an alarm that says so, and the override ends the wait.

Three things keep the wait rare. Each answer carries the replica's floor, so a node may restart beside one whose rebuild has begun. A rebuilding replica writes that floor into its marker,
so a crash of all nodes in mid-rebuild starts by itself. And a damaged replica tells how far its log went, if that is sound. If another has all of that, it counts as merely restarted.

It costs availability. **A disk that is lost while another node restarts, as in a power cut that destroys one disk, now stops its shards until an operator overrides.** So does starting a dead node
on an empty disk while another waits for it. The disks are the same as in this bug, so no rule can serve in one case and wait in the other. Answers have three new fields, which an older version ignores.
Such a node says nothing of its restart, so the rule holds only once all nodes are upgraded. A rebuild costs two more syncs. There is no cost in speed.

For **two old disks** nothing can be done. Each is a state that its node really had, so the three disks are those of a cluster that lost power a while ago. The model shows both sides: `one_old_disk_at_most`
breaks safety, and the only rule that waits there, `kept_disks_go_on` taken away, needs an operator after two plain restarts. Databases that had the lost updates are found ahead, with an alarm.

**Test.** `RestartTest.anOldDiskAndAnEmptyOneDoNotGoOnWithALaggardThatNeverRestarted`, `aRestartBesideAnEmptyDiskThatHasItsFloorNeedsNoOperator` and `aRestartOfAllInMidCatchUpNeedsNoOperator`, three tests in `RestartGuardTest`, and
`LostDisksTest.oldDisksWaitForAnOverrideAndThenNoDatabaseDropsAnUpdateInSilence`. Mutants: `lost-beside-old-goes-on` and `any-floor-ends-doubt`.

These demanded recovery with no operator in the very state of the bug. Each now demands the wait with its reason, and that an override then loses nothing.

| test | what changed |
| --- | --- |
| `RestartTest.anEmptyDiskAndALaggardWaitForTheReplicaThatHasTheWrite`, `anOverrideDoesNotGoOnWithoutANodeThatAnswersTheOperator` | The last step |
| `RestartTest.aFloorThatOnlyALostDiskReachedDoesNotBlockElectionsForEver` | It is now `…IsLoweredOnlyByAnOverride`. A new twin, with an old disk, still demands that the floor is lowered with no operator |
| `RestartTest.aSecondDiskLostInMidCatchUp…`, `aFloorThatWentWithASecondEmptyDisk…` | Only their set-up: the first disk is lost while the others run, so that its rebuild begins |
| `RestartTest`'s override, `RebuildTest.oneFounderThatStops…`, `LostDisksTest.twoLostDisks…` | The third node now waits beside two lost disks, so they no longer expect it to have a floor |
| `RestartGuardTest.aDamagedReplicaGoesOnOnlyIfAnotherHasAllThatItHad` | It goes on only beside lost disks whose rebuild has begun |
| `LostDisksTest.disksLostInTurn…` | The wipe during a crash of all needs the override. The second crash, in mid-catch-up, still must not |
| `MissedSplitTest` and `ReshapeTest`, for a node that missed a split | The wait must name the emptied node alone |
| Torture and `bench` | `OnCall` overrides only while a replica reports exactly one lost disk, and gives up no node. Without growth, torture fails if no fault has hit that disk. The history is judged as before |
| The promise check's `storm`, and the checker's growth | They override only if status names the node that they emptied. P37 yields to P1 and P15 there |
| The model's `canRecover` | It excuses a lost disk beside a voter that has yet to catch up. The rule `tombstone`, and its mutant, now take the new wait away too, since that is a second line of defence |

An independent check read the rule and each row of that table, and found no way to lose an update with one old disk. `OnCall` fired in torture with the seeds 1 and 748, and with `--growth` in the seeds 1 and 618, each with a clean verdict.
It does not check that another node did restart, so only tests without it, such as `SnapshotTest`, show that one lost disk heals by itself.
The checker's growth could not have ended the wait while a command was waiting for it, or while its storm held a database down. It now does both, and also overrides for an old disk that lacks a replica.
`TestCluster.overrideTheWaitForTheDiskOf` and `UnadoptedRowTest` could run the override before the slowest node took commands, so they now wait for every node first.
