# Where the tests of the JRaft adapter went

## The problem

The package `node.replication` had 36 test classes. They name SOFAJRaft's files and messages, so they cannot outlive it, and most of them tell of a bug that once happened. They stay for as long as it does.
The rule was that a story is told again, as strictly, and that none is dropped for being hard to port. This page accounts for each class. [The defects that the mutants plant](engine-acceptance.md) have their own list.

A story about the rules is now a scene of `raft`, where no timing takes part (`GuardTest`, `SurveyTest`, `ElectionTest`, `MembersTest` and its `ReplicationTest`). A story about files, sockets or threads runs on real engines.

## Stories that are told again

| class | its stories | told now by |
| --- | --- | --- |
| `ChildTest` | A child serves while a node is down, and an old disk that replays the split does not trust its child | `ReshapeTest`, `GuardTest.aChildIsTrustedOnlyIf…`, `NewHistoryTest` |
| `ConvertedMoveTest` | A tombstone and a joint configuration convert | The same class in `node.convert`, on files that the old engine wrote and that are now a fixture |
| `DeposedLeaderTest` | An old disk does not acknowledge the leader that it helped to depose | `GuardTest.itNeitherAcknowledgesNorConfirms…` |
| `DisturbedCopyTest` | A copy outlasts late messages, lost calls and its leader | `CopyTest`, `EngineTest.aLeaderKeepsItsSnapshotUnderASlowCopy…` |
| `DivergenceTest` | A snapshot does not hide another history | `ReplicationTest.aSnapshotDoesNotPassFor…`, `ElectionTest.messagesOfAnotherHistory…` |
| `DoubtedMajorityTest` | A restarted majority waits for the databases, and one restart does not | `GuardTest`, `EngineTest.afterARestartOfAll…` |
| `EchoesTest` | A machine that was set back is found out | `EchoesTest` in `node.transport` |
| `FailedDiskTest` | Nothing counts or is written after a failed sync | `NodeDiskTest`, `NodeLogTest`, `EngineTest.aLeaderWhoseDiskHasFailed…`, `SickNodeTest` |
| `IncomingCopyTest` | Two leaders' files are never mixed | `CopyTest` |
| `LeadershipTest` | A deposed leader does not resume, and a new one replays first | `ElectionTest` |
| `MoveTest` | Moves under writes, called off, through stops of all nodes, and beside dead nodes | `MovesTest`, `MembersTest`, `ReshapeTest`, `EngineTest.aLeaderThatMovesAway…` |
| `MovedGuardTest` | The guard and confirmations while members change | `MembersTest` |
| `NotedRestartTest` | Restarts with notes | `StartsTest`, and `SoleOldDiskTest` for the only node and its override |
| `OverridesTest` | Which overrides conflict, and that a committed change is kept | `RefoundingTest`, `LivenessTest.nodesThatHaveMissed…` |
| `PardonTest` | A replica that was wrongly condemned is taken back, but never over a later one | `ConversionTest`, `StoppedByEarlierVersionTest`. Three stories of a second pardon cannot happen, since a folder converts once |
| `PeerClientTest` | Dead, frozen, unwanted and forbidden peers | `LivenessTest`, `StrangersTest` |
| `ProgressTest` | When a follower asks for the lead | `HandBackTest`. A stalled stream: `ReplicationTest.aFullWindowThatWasLostOpensAgain` |
| `RebuildTest` | Empty and damaged replicas, and foundings that are cut short | `EngineTest`, `EmptyDisksTest`, `NodeDiskTest`, `ReplicationTest` |
| `ReplicaFilesFuzzTest`, `SegmentFuzzTest` | Any bytes are read whole or called damaged | The same classes in `node.convert` for old files. `NodeLogFuzzTest`, `RecordCodecFuzzTest` and `SnapshotsTest` for new ones |
| `ReplicaNoteTest` | When a note vouches | `LogNotesTest`, `NodeDiskTest`, `NoteFileTest` |
| `ReplicationTest` | Elections, hand-overs, a leader that is cut off, large entries, strangers | `ElectionTest`, `LeadershipTest` in `node.engine`, `EmptyDisksTest`, `StrangersTest` |
| `RestartGuardTest` | The floor and its review | `GuardTest`, `SurveyTest`. The stories of leaping terms became those of histories, in `RefoundingTest` |
| `RestartTest` | Old, empty and damaged disks after a reboot, and overrides | `GuardTest`, `EmptyDisksTest`, `NewHistoryTest`, `LostDisksTest` |
| `SealTest` | TLS on the replication port | `StrangersTest`, `SecureClusterTest` |
| `SegmentLogTest`, `SyncedEndTest` | A crash keeps what was synced, and damage never passes for a torn tail | `NodeLogTest`, `NodeDiskTest`, and `OldLogTest` for the converter's reader |
| `ShutOutTest` | A silent node that returns during an override | `NewHistoryTest`, `ElectionTest.messagesOfAnotherHistory…` |
| `SlowCopyTest` | A copy may take any time, unless the leader's disk runs short | `EngineTest.aLeaderKeepsItsSnapshotUnderASlowCopy…`, `RoomForMoveTest` |
| `WireTest` | Sizes, order, budgets and hostile bytes | `FramesTest`, `MessagesTest`, `FramesFuzzTest` |

## Classes that tested only a work-around

| class | what it worked around | why that is gone |
| --- | --- | --- |
| `CatchUpPaceTest` | The library took entries into memory faster than they were replayed | Replay reads back from the log. `EngineTest.aFollowerWhoseStateHasNoRoom…` shows it |
| `CoveredEntriesTest` | It took entries that a snapshot covers for a conflict | The follower skips them: `ReplicationTest.lateAndRepeatedMessages…` |
| `EngineSettingsTest` | It read its settings once, as its classes loaded | There are no such settings |
| `EntryReadsTest` | It looked for an entry, and read it after the log had been cut | A read is one step: `NodeDiskTest.readersSeeWhatWasSynced…` |
| `ManyWiresTest` | Each replica had connections of its own | A pair of nodes has a fixed number |
| `QuorumsTest` | Confirmations needed a copy of its private list of voters | One class has both: `MembersTest.whileTheVotersChange…` |

## What the porting found

- The converter took back a replica that an early version had set aside, but left the old copy, with its patients' values, in `replica.damaged`. It now deletes it.
- The converter's reader of old logs was tested only through the old writer, and would have lost its tests with it.
- Three tests of real processes assumed one shard for each node. They now ask the charter how many there are.
