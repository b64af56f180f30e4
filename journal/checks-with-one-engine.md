# Checks that changed with the one engine

When a fault test fails, the system is fixed and the test stays as it is. A test that is itself wrong may be replaced only with one as strict.
An independent review read every change to an existing test, case, plan, model and mutant from `c5c8a0c9` to `7f8b65e4`, except for what `587dd28d` deleted with SOFAJRaft. It ran nothing.
The cases LA1 to LA5 and LB1 to LB7 are byte for byte as they were reported.

"Decided" means that the check differs because the behaviour was meant to change, and that it demands the new behaviour as strictly.

| change | reason | judgement |
| --- | --- | --- |
| `OnCall` confirms any disk whose replica reports `unmarked`. | Such a reboot now waits for an operator. | **Weaker.** An override is noted, and torture fails if no fault explains it. A confirmation is neither noted nor explained, so a plain power cut that wrongly waits for a person would pass. |
| The test of a slow procedure moved to `HiddenTimeOutTest`. | A slow update is now probed before it counts. | **Weaker.** On MariaDB it slept 1.2 s, which is longer than a wait for a lock, and had to be applied at the first offer. It now sleeps 0.9 s, and may be offered for a minute. |
| The plan `slow` waits after each fault until every shard is back. | A hand-back fell into the next fault's calm. | **Weaker.** The old verdict on that was wrong, but no fault begins in the middle of a hand-back any more. |
| DB3 demands a hold, and then `let-by`. | A tied update is no longer overtaken. | Decided, but **weaker** in one point. It says that a pulse must arrive during the hold, and only prints it. |
| `NodeDiskTest` demands that the log shrinks without a snapshot. | Entries are carried forward. | Decided, but **weaker** in one point. It would now pass if every group were asked for a snapshot. |
| `CommitOrderTest`, `ConflictTest` and P46 demand the hold. | A tied update is no longer overtaken. | Decided. |
| TA1, XB8, `Witnessed`, `MarksTest`, `MarkReadingsTest`, the plan `reboots`, P37 and P96 expect idle marks and `confirm-disks`. | A stale mark vouches for nothing. | Decided. TA1 is stricter, and the plan's power loss must still end with no operator. |
| Five cases, four plans and P86 give `--data-went-back`. | A plain resync ran undecided updates again. | Decided. `ResyncTest` still runs the plain one under traffic. |
| `RestoredTest` refuses every earlier write id, and `DatabaseChangesTest` allows names with one hash code. | LA3 and AA3 were fixed. | Decided. |
| Tests, cases and workloads declare `independent_entities` or `trusted_code`, or have casts. | A declaration replaces the reading of SQL. | Decided. FD9, TB16 and YB12 need theirs to reach their faults at all. |
| `EventStatementsTest`, YC90, P107 and its judge expect a deletion's events to find the row, and `ReconcileTest` expects `partly`. | Those events run first, and an update that arrived is not lost. | Decided. |
| `ResyncTest`, D22, `secrets`, `poison` and `stuck` get their bad values past the commit. | A commit refuses what a column cannot keep. | As strict. |
| `RollingUpgradeTest` rolls to the next build. The other upgrades stop all nodes, and XD2, N360 and the rolling plans are gone. | This upgrade takes one stop. | Decided. `FullStopUpgradeTest` and `EarlierStampTest` still show that an earlier version is shut out. |
| `StoredClusterTest` has a class for each fixture. | The classes run side by side. | As strict. The four old fixtures are untouched. The two new ones queue their backlog after the split, and not before it. |
| `TestCluster` has six shards, and its nodes have only the first compiler. | Nodes start sooner. | As strict. CI had three shards before. `NodeStartTest`, torture and the promise check have 24. |
| `LostPlacementTest` expects the marks of an import. | Its old override left out a step of the real one. | As strict. It still compares the rest of the charter. |
| N421 keeps its store down, and ST4, N390, N501, N792, JH16 and BK5 no longer rely on SOFAJRaft. | An override adopts what a database has had, and the engine changed. | As strict. |
| `DamagedDiskTest`, `RottenStateTest` and P38 demand that the node stays up. | Damage closes only its replica. | Stricter. |
| The plans `remaking` and `unreachable` got a `--yes` and a port. | Their set-up was broken. | As strict. |
| `ConsoleTest` asks only a follower, `StatusSummaryTest` expects a second warning, and `GuardTest` and the mutants follow their code. | Leaders, warnings and code have moved. | As strict. |

The review found no changed check that hides a known regression. The five weaker ones were then repaired, and those repairs have not been reviewed.

- The benchmark never confirms disks, so a power cut that waits for a person spoils its run. Torture still does, and notes it. It makes no violation of that, because nearly any of its faults can keep marks from the databases.
- The slow procedure sleeps 1.2 s again, and must be applied by its second offer.
- The plan `slow` has its old timing. Its calm excuses only a shard's return to its first replica, unless that is the victim.
- DB3 demands the pulse, and `NodeDiskTest` that a group without entries is never asked for a snapshot.
