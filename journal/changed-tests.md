# The tests that changed since commit cffc0f2

A test that was changed to suit a fix may have stopped checking something. So an independent check read each line that a test, a checker, a case or a script of CI
had lost by `6745b2c`, beside what replaced it. Test methods that had left their files were compared with their new copies by a script. No test was run for this.

    git diff --numstat cffc0f2 6745b2c
    git diff 782fd4d 6745b2c -- lab/promises/check checker cases

**No check was found to have been dropped or loosened without a change in what the system must do.** Most lost lines only follow a new signature.

| test | is it as strict? |
| --- | --- |
| `PlacementTest` | Yes. Four cases moved word for word to `AddedNodesTest` and `SilentNodesTest`. The fifth, in `LostPlacementTest`, no longer compares the versions and ids that an override now skips. The case beside it demands that they rise |
| `OverriddenSplitTest` | Yes. Four cases moved word for word to `OverrideSurveyTest`, and one has a new name |
| `TargetConformance` | Stricter. A stale answer must now say whether the row holds another value. A statement must not run again for a token that it has, where the old test demanded that it did |
| `WireExchangeFuzzTest` | Yes. Only its stand-in for a node moved to a file of its own |
| `FullDiskTest` | Yes, for the new rule. One full follower used to stop all writes, and must now stop none and be named as sick. The alarms may now end a while after writes resume, since a sick node returns in its own time |
| `DiskRoomTest` | Stricter. It demands the refusal with two and with three full disks, and a save with one. Its thresholds are the same, and no longer wait |
| `RoomTest`, `RecordFilesTest` | Four cases went with the slack that [shrank on a full disk](fixed-slack.md). `ReplacedPartsTest` demands the opposite, and bounds the fixed slack. The case of held files stops the cleaner at the same share of the free disk |
| `RestartTest`, `LostDisksTest`, `MissedSplitTest` | Yes, for the rule of R1. They demand the wait for an override, and then the same values as before |
| `CallLimitsTest`, the shaded client's `Application`, `OnceTest`, `IndirectWritesTest` | Yes. The first reads its record from the disk and checks one more figure. The last counts the runs of its procedure with a sequence, which no rollback undoes |
| `LeapsTest`, `UpgradeTest`, `RestartGuardTest`, `ShutOutTest` | Yes, for the rule of [N360](bugs/N360-overrides-in-mid-upgrade.md). `OverridesTest` has the successor of the one case that went |
| The cases N231, N310, N360, N390 and N391 | Yes. The first two give `pause` the word that it now asks for, and the last two also notice files that were thrown away unlogged |
| `lab/promises/check` | Stricter. An excuse now ends with its cause, and a restore excuses only the writes between the backup and the end of the resync. A patch's answer may lack a part only if a later deletion had been sent |
| `checker` | Stricter about resyncs and given-up updates. It accepts unknown parts only for an importing database and a caller that allows them, and an override only after a disk was emptied |
| `lab/harness/mutants/run` | Yes. Each mutant must still fail its named test for its named reason, and one that no job ran counts as missed. A job whose copy could not be made would have gone on in the real sources, and now stops |

Many tests of real processes now give a leader 10 s more before an election ([F6](bugs/F6-an-unplanned-election-fails-tests.md)). That does change their timing, though none of their assertions.

## A folder of cffc0f2

The same check had commit cffc0f2 found three nodes, with two stand-in databases and PostgreSQL, and save 601 updates to 200 entities. One database was killed after the first 200, and each shard was then split, so that snapshots held a backlog.
The nodes were killed, and `6745b2c` started on their folders. Every record read the same, every repeated idempotency key got its first version, and new tokens were higher.
The backlog of 400 arrived once and in order, `database verify` passed for all three, and there was no alarm or warning. A run without the splits ended the same.

## Since commit 2fc462dc

Three independent checks of the fixes also read the changes to older tests. They did not run them.

| tests | verdict |
| --- | --- |
| `ChangedRowTest`, `PipelineTest`, `OnceTest`, `FirstWriteTest` | As strict about the new rules: a value that a trigger alters is rejected (JB4), and so is a deletion that leaves its row (FD1). `PipelineTest`'s rewritten test no longer looks for `ROW_CHANGED`, nor `FirstWriteTest` at its table of beds |
| `IntactRowTest`, now `ResyncPlanTest`; `ComparerTest`, `UnadoptedRowTest`, `RepairsTest`, `EventRepairTest` | As strict about the new rules. The old ones demanded what OP4, OP5, OP6, OP8, DC8 and TB3 showed to be wrong |
| `EventRepairTest`'s rival resyncs, and `pharmacy.py` | Weaker at first, since they decided for every entity that was still behind. They now decide only for those that the resync has listed |
| `WaitingTest`, `LoneShard`, `StatusSummaryTest`, `ConnectionPolicyTest`, `OwnReadsTest`, `doors.py` | As strict. Only their set-up changed |
| `WholeEffectTest`, `SynchronousStandbyTest`, the simulator's `AnswerCheck`, `orders.py` | Stricter |
| `GivingUpTest` | Stricter, but it would pass if every give-up were marked as unsure |
