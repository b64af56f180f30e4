# What a new engine must not get wrong

The intent log is to become the project's own. Most mutants of replication are patches to code that will then be gone, and a stale patch fails `MutantsTest`.
The easy way out would be to delete them, and with them the memory of each defect. So the defects are listed here first, apart from any code.

A new engine passes only if, for each line, a test fails when that defect is planted in it, or this page says why the defect cannot exist there.
The list has every mutant that patches `node.replication`, `node.shard` or `node.storage`: 64 when it was made. Add those that come later.

## Replication

| mutant | the defect | caught today by |
| --- | --- | --- |
| `acknowledged-before-sync` | The log is written, but not synced, before an update is acknowledged. | `PowerLossTest` |
| `any-floor-ends-doubt` | A replica that has a floor counts as sound, although the log that it heard of is gone. | `RestartTest` |
| `any-node-answers-the-guard` | Whichever node an address leads to answers, and the guard takes that for the word of the node that it asked. | `RestartTest` |
| `any-role-replicates` | Any certificate gets a wire on the replication port. | `SealTest` |
| `child-founded-unguarded` | A disk from before a split founds the child again and trusts it, though it has forgotten what it promised there. | `ChildTest` |
| `child-passes-for-forgotten-one` | A child that is made after an override begins its log where the child of a forgotten split did, so a node that returns with that one keeps its state. | `OverriddenSplitTest` |
| `confirmed-by-old-voters` | In mid-move, a leader counts only the old voters when it asks whether it still leads. | `MovedGuardTest` |
| `conflicting-overrides-replicate` | Replicas of two overrides that have missed each other go by their terms, so the earlier may win. | `MissedOverrideTest` |
| `copy-asks-dropped-reader` | A copy goes on asking the reader that the leader has dropped. | `DisturbedCopyTest` |
| `copy-mixes-two-leaders-files` | A copy goes on with the files of a later leader, which differ under the same names. | `IncomingCopyTest` |
| `copy-takes-the-reserve` | A replica is copied to a node whatever room is left there. | `DiskRoomTest` |
| `damaged-tail-passes-for-torn` | Nothing notes how far the log was synced, so a damaged last record is cut off like a torn one. | `SyncedEndTest` |
| `engine-loads-before-its-settings` | JRaft loads before its settings are made, so each part of a snapshot costs its sender 500 MiB of garbage. | `EngineSettingsTest` |
| `guard-on-votes-only` | A replica with an old disk withholds its vote, but acknowledges the entries of a leader that it had helped to depose. | `DeposedLeaderTest` |
| `late-heartbeat-ends-copy` | One late heartbeat makes a follower throw away what it has copied. | `DisturbedCopyTest` |
| `leader-reads-unwatched-log` | A running leader reads entries for its followers where no cut waits for it. | `EntryReadsTest` |
| `left-out-log-ends-doubt` | A review leaves out the log of a replica that cannot stand, and yet takes it for proof that nothing is lost. | `RestartGuardTest` |
| `log-cut-under-a-read` | The log is cut while the leader reads an entry for a follower. | `EntryReadsTest` |
| `log-cut-under-slow-copy` | A leader's patience with a copy runs out by the clock, though the copy is getting on. | `SlowCopyTest` |
| `log-end-not-synced` | The note of the log's end is not synced, so a power cut that damages the last batch can take the proof of that with it. | `SyncedEndTest` |
| `log-written-after-failure` | The log goes on writing and syncing after the disk has failed. | `FailedDiskTest` |
| `lost-beside-old-goes-on` | A shard goes on by itself although a lost disk stands beside one that may be old. | `RestartTest` |
| `lowered-floor-guards-new-children` | After an override has lowered a floor, a split's child waits for the silent node. | `RestartGuardTest` |
| `no-restart-guard` | A replica trusts its disk, as in plain Raft, so one with an old disk helps to elect a leader that lacks an acknowledged write. | `RestartTest` |
| `no-tombstone` | A removed replica deletes itself and leaves nothing. An old disk and a replica that slept through the move then go on as a second shard. | `MovedGuardTest` |
| `older-node-is-sent-entries` | A silent node that returns in a version which knows of no overrides takes part. | `ShutOutTest` |
| `override-guards-every-child` | After an override, every later split's child waits for all its replicas. | `RestartGuardTest` |
| `override-skips-answering-node` | An override goes on without a node that answers the operator, and loses what that holds. | `RestartTest` |
| `pardon-replaces-a-log` | A replica that was set aside comes back in place of one that has stored entries since. | `PardonTest` |
| `reopened-unguarded` | Replicas that open anew after a failed sync trust their files, and skip the restart guard. | `SickNodeTest` |
| `silent-node-gets-votes` | A silent node that calls in the middle of an override is heard. | `ShutOutTest` |
| `silent-node-heard-in-mid-override` | A silent node that returns in the middle of an override takes part at once. | `ShutOutTest` |
| `silent-split-passes-for-new` | After an override, a split that only the silent node held passes for a new one, and its child is founded without the guard. | `RestartGuardTest` |
| `snapshot-hides-another-history` | A replica takes a leader's entries for covered by its snapshot, though they are of a later term. | `DivergenceTest` |
| `snapshot-part-unsynced` | A part of a received snapshot is left to JRaft to sync, which ignores a failure. | `FailedDiskTest` |
| `snapshot-replaced-under-paused-copy` | A leader replaces a small snapshot after two seconds of silence from the follower that is copying it. | `DisturbedCopyTest` |
| `stuck-leader-goes-on` | A leader that stands aside still sends its heartbeats, so nobody replaces it. | `StuckThreadTest` |
| `unlisted-override-wins` | The first listed override does not pass one that leapt to the clock. | `RestartGuardTest` |
| `unsynced-batch-kept` | A batch whose sync failed stays in the file, so the next opening takes it for durable. | `FailedDiskTest` |

## A node's shards

| mutant | the defect | caught today by |
| --- | --- | --- |
| `border-believed-unproven` | A border note without a good checksum is heeded, so one flipped bit makes a shard drop records. | `BordersTest` |
| `budget-fixed-at-start` | The budget of backlogs stays what it was when the node started. | `DiskRoomTest` |
| `constant-leap` | Two overrides from one ceiling give the same tokens. | `TokenSkipTest` |
| `emptied-node-notes-newborns` | An emptied node takes a shard that is news to it for one that it never held. | `NewbornsTest` |
| `gap-ends-while-founding` | Requests for a split's child are turned away after a second, though it is still being founded. | `SlowSplitTest` |
| `kept-requests-unbounded` | A node's shards may keep any number of abandoned requests together. | `KeptRequestsTest` |
| `moved-child-never-founded` | A lost child that had moved away from its parent's nodes is not founded again, so its keys stay out of service. | `OverriddenSplitTest` |
| `never-held-noted-after-stamp` | A crash after the stamp leaves a node that missed a split looking like a lost disk. | `UnstampedSplitTest` |
| `override-drops-newer-parent` | A second override hands keys back to an old child, and drops what its parent has saved since the first. | `OverrideSurveyTest` |
| `override-ignores-database-tokens` | An override skips tokens from the log's ceiling alone, so they go back if it lost an adoption that had raised them. | `UnadoptedRowTest` |
| `parent-serves-childs-keys` | A shard whose log lost a split in an override goes on serving keys that the charter gives to its child. | `OverriddenSplitTest` |
| `replica-ignores-first-call` | A replica asks for its shard back, though no node can call its own yet. | `FirstCallTest` |
| `shards-keep-requests-uncounted` | A node hands requests to its shards without counting them. | `KeptRequestsTest` |
| `sole-voter-keeps-its-tokens` | An override does not make the tokens of a restored one-node cluster leap. | `RestoredSoleNodeTest` |
| `unpaused-leader-at-rest` | A leader that has not heard of a pause confirms it. | `AtRestTest` |
| `woken-leader-delivers` | A leader that wakes from a freeze delivers before it knows whether it still leads. | `WaryDatabasesTest` |

## The store

| mutant | the defect | caught today by |
| --- | --- | --- |
| `half-cleaned-file-retired` | The cleaner retires a file whose live rows did not all fit into the copy. | `ReplacedPartsTest` |
| `merge-escapes-pruning` | Changes that merge take a removed database's value into a file that is not pruned. | `ReplacedPartsTest` |
| `overtaken-snapshot-kept` | Writes that follow a snapshot's beginning leave no mark, so a snapshot whose files hold them is kept. | `StateStoreTest` |
| `replaced-values-count-as-live` | Values that were replaced inside a chain count as live, so the files outgrow their slack. | `ReplacedPartsTest` |
| `shared-bit-drops-value` | The cleaner drops a value because another database, which shares its bit in the index, was written later. | `ReplacedPartsTest` |
| `snapshot-without-memtable` | A snapshot leaves out the changes that are still in memory, although it cuts the log that has them. | `ReplacedPartsTest` |
| `stale-record-file-loaded` | A record file that holds an earlier file's rows is loaded. | `StaleFileTest` |
| `unfinished-file-waits` | Every copy begins with the emptiest file, so a row that fills a file alone may never fit. | `ReplacedPartsTest` |
| `writer-error-swallowed` | The record writer goes on after an Error, without the changes that it was writing. | `ReplacedPartsTest` |

## Rules and cases that must carry over

| area | what must hold on the new engine |
| --- | --- |
| The restart guard | The rules of [the guard](restart-guard.md) and of `lab/models`, with the review of a floor. An answer covers memory, and is synced. Only the recipient answers, and each connection names its cluster and founding. The cases G2, G7, G9, G11, R1, R5, N161, N162 and N190 |
| The override | The rules of [the override](override.md), and the leap of tokens. The cases R2, R3, R4, S11, G12, G14, N140 to N142, N270, N360, N570 and N646 |
| Standing aside | Silence on a stuck or full disk, no hand-back before a node is reached and warm, and one latch for a failed sync. The cases S1, S2, PR1, N370 and R11 |
| Moves | A learner first, a silent voter's removal first, checks by both halves of a joint configuration, deletion only when settled, and tombstones. The cases G8, R12, R14, N390 and N391 |
| Splits | The three ways to found a child, a split that a move overtakes, and a child that is durable before its parent's snapshot passes it. The cases N150, N222 and R9 |
| The log and the port | The cases R6, R10, N260, N350, X6, X7, H1, N160, N262, N330 and N521 |
| Stored data | Both clusters in [`lab/fixtures`](../lab/fixtures/README.md) open whole, also with a power cut in the middle of their conversion |
