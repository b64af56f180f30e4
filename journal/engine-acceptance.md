# What a new engine must not get wrong

Most mutants of replication patched JRaft's adapter, and a stale patch fails `MutantsTest`. The easy way out would have been to delete them, and with them the memory of each defect.
So the defects were listed first, apart from any code: every mutant that patched `node.replication`, `node.shard` or `node.storage`. There were 64, and seven came later.

Our own engine passes only if, for each line, a test fails when that defect is planted in it, or this page says why the defect cannot exist there. This page is the record of that.

*Seen* means that the test ran on our own engine, passed without the patch, and failed with it for the reason that the patch names. None of these tests needs JRaft. `./fencepost mutants NAME` repeats one.

## Replication

| old mutant | the defect | mutants now | tests | seen |
| --- | --- | --- | --- | --- |
| `acknowledged-before-sync` | The log is written, but not synced, before an update is acknowledged. | `log-file-never-synced`, `raft-batch-is-synced`, `raft-ack-waits-for-the-sync`, `raft-leader-counts-its-own-sync` | `PowerLossTest`, `NodeLogTest`, `ReplicationTest` | yes |
| `any-floor-ends-doubt` | A replica that has a floor counts as sound, although the log that it heard of is gone. | `raft-told-floor-must-exist` | `ForgottenPastTest` | yes |
| `any-node-answers-the-guard` | Whichever node an address leads to answers, and the guard takes that for the word of the node that it asked. | `whoever-answers-is-the-peer`, `raft-only-the-recipient-answers` | `StrangersTest`, `ElectionTest` | yes |
| `any-role-replicates` | Any certificate gets a wire on the replication port. | `any-role-is-a-peer` | `StrangersTest` | yes |
| `child-founded-unguarded` | A disk from before a split founds the child again and trusts it, though it has forgotten what it promised there. | `own-child-founded-unguarded` | `ReshapeTest` | yes |
| `child-passes-for-forgotten-one` | A child that is made after an override begins its log where the child of a forgotten split did, so a node that returns with that one keeps its state. | `forgotten-child-is-admitted` | `SplitHistoryTest` | yes |
| `confirmed-by-old-voters` | In mid-move, a leader counts only the old voters when it asks whether it still leads. | `raft-confirm-with-new-voters-too` | `MembersTest` | yes |
| `conflicting-overrides-replicate` | Replicas of two overrides that have missed each other go by their terms, so the earlier may win. | `conflicting-charter-follows`, `raft-histories-never-mix` | `RefoundingTest`, `ElectionTest` | yes |
| `copy-asks-dropped-reader` | A copy goes on asking the reader that the leader has dropped. | `copy-never-asks-again`, `copy-begins-each-file-anew` | `CopyTest` | yes |
| `copy-mixes-two-leaders-files` | A copy goes on with the files of a later leader, which differ under the same names. | `copy-trusts-name-and-size`, `lender-mixes-two-files` | `CopyTest` | yes |
| `copy-takes-the-reserve` | A replica is copied to a node whatever room is left there. | `engine-copy-takes-the-reserve` | `DiskRoomTest` | yes |
| `damaged-tail-passes-for-torn` | Nothing notes how far the log was synced, so a damaged last record is cut off like a torn one. | `raft-batch-is-written-twice`, `raft-large-batch-is-sealed` | `NodeLogTest` | yes |
| `echo-goes-unheeded` | A node takes no notice when a peer has heard more from it than it remembers. | the same | `LivenessTest` | yes |
| `engine-loads-before-its-settings` | JRaft loads before its settings are made, so each part of a snapshot costs its sender 500 MiB of garbage. | None. A part of a snapshot has a fixed size, and no library reads settings as it loads. | | |
| `guard-on-votes-only` | A replica with an old disk withholds its vote, but acknowledges the entries of a leader that it had helped to depose. | `raft-absent-acknowledges-nothing`, `raft-follow-from-floor-term`, `raft-absent-confirms-nothing` | `GuardTest` | yes |
| `late-heartbeat-ends-copy` | One late heartbeat makes a follower throw away what it has copied. | `engine-break-ends-copy` | `HeldCopyTest` | yes |
| `leader-reads-unwatched-log` | A running leader reads entries for its followers where no cut waits for it. | `entry-read-unchecked` | `NodeDiskTest` | yes |
| `left-out-log-ends-doubt` | A review leaves out the log of a replica that cannot stand, and yet takes it for proof that nothing is lost. | `raft-left-out-log-ends-no-doubt` | `SurveyTest` | yes |
| `log-cut-under-a-read` | The log is cut while the leader reads an entry for a follower. | `freed-file-passes-for-failed` | `LogRacesTest` | yes |
| `log-cut-under-slow-copy` | A leader's patience with a copy runs out by the clock, though the copy is getting on. | `engine-patience-by-the-clock`, `engine-log-cut-under-copy` | `HeldCopyTest`, `EngineTest` | yes |
| `log-end-not-synced` | The note of the log's end is not synced, so a power cut that damages the last batch can take the proof of that with it. | `raft-second-copy-is-synced` | `NodeLogTest` | yes |
| `log-written-after-failure` | The log goes on writing and syncing after the disk has failed. | `raft-failed-log-writes-no-more`, `log-outlives-failed-disk` | `NodeLogTest`, `LogRacesTest` | yes |
| `lost-beside-old-goes-on` | A shard goes on by itself although a lost disk stands beside one that may be old. | `raft-lost-beside-doubted-waits` | `GuardTest` | yes |
| `lowered-floor-guards-new-children` | After an override has lowered a floor, a split's child waits for the silent node. | None. An override lowers no floor, but founds new replicas. | | |
| `no-restart-guard` | A replica trusts its disk, as in plain Raft, so one with an old disk helps to elect a leader that lacks an acknowledged write. | `raft-distrust-every-start`, `engine-restart-trusted` | `GuardTest`, `StartsTest` | yes |
| `no-tombstone` | A removed replica deletes itself and leaves nothing. An old disk and a replica that slept through the move then go on as a second shard. | `raft-tombstone` | `MembersTest` | yes |
| `note-forgets-the-floor` | A replica whose note vouches for its disk forgets the floor that it had yet to reach. | `note-vouches-below-the-floor`, `raft-note-waits-for-the-sync` | `LogNotesTest`, `GuardTest` | yes |
| `old-disk-passes-its-note` | A disk that is behind its note passes for one that is merely in doubt. | `old-log-passes-for-whole` | `LogNotesTest` | yes |
| `older-node-is-sent-entries` | A silent node that returns in a version which knows of no overrides takes part. | `raft-histories-never-mix` | `ElectionTest` | yes |
| `override-guards-every-child` | After an override, every later split's child waits for all its replicas. | `new-history-begins-guarded` | `SplitHistoryTest` | yes |
| `override-skips-answering-node` | An override goes on without a node that answers the operator, and loses what that holds. | `origin-is-any-copy`, `unheard-holder-goes-unnamed` | `RefoundingTest`, `ReturningNodeTest` | yes |
| `pardon-replaces-a-log` | A replica that was set aside comes back in place of one that has stored entries since. | `conversion-pardons-over-a-log` | `ConversionTest` | yes |
| `reopened-unguarded` | Replicas that open anew after a failed sync trust their files, and skip the restart guard. | `failed-log-is-vouched-for` | `NodeDiskTest` | yes |
| `silent-node-gets-votes` | A silent node that calls in the middle of an override is heard. | `abandoned-replica-goes-on` | `ReturningNodeTest` | yes |
| `silent-node-heard-in-mid-override` | A silent node that returns in the middle of an override takes part at once. | `sealed-replica-takes-part`, `seal-forgotten-at-restart` | `ReturningNodeTest`, `NewHistoryTest` | yes |
| `silent-split-passes-for-new` | After an override, a split that only the silent node held passes for a new one, and its child is founded without the guard. | None. A new history begins with a snapshot, so no entry of a silent node is replayed in it. | | |
| `snapshot-hides-another-history` | A replica takes a leader's entries for covered by its snapshot, though they are of a later term. | `raft-snapshot-covers-no-later-term` | `ReplicationTest` | yes |
| `snapshot-part-unsynced` | A part of a received snapshot is left to JRaft to sync, which ignores a failure. | `copied-file-unsynced`, `copy-keeps-file-after-failed-sync` | `CopySyncsTest` | yes |
| `snapshot-replaced-under-paused-copy` | A leader replaces a small snapshot after two seconds of silence from the follower that is copying it. | `engine-paused-copy-given-up` | `HeldCopyTest` | yes |
| `stuck-leader-goes-on` | A leader that stands aside still sends its heartbeats, so nobody replaces it. | `sick-leader-goes-on`, `sick-replica-takes-part` | `StuckThreadTest`, `MessagesTest` | yes |
| `unlisted-override-wins` | The first listed override does not pass one that leapt to the clock. | None. No term leaps, and every override is listed. | | |
| `unsynced-batch-kept` | A batch whose sync failed stays in the file, so the next opening takes it for durable. | `raft-last-batch-is-written-again` | `NodeLogTest` | yes |

## A node's shards

| old mutant | the defect | mutants now | tests | seen |
| --- | --- | --- | --- | --- |
| `border-believed-unproven` | A border note without a good checksum is heeded, so one flipped bit makes a shard drop records. | `copy-believed-unproven` | `SetAsideTest` | yes |
| `budget-fixed-at-start` | The budget of backlogs stays what it was when the node started. | the same | `DiskRoomTest` | yes |
| `constant-leap` | Two overrides from one ceiling give the same tokens. | `histories-leap-alike` | `TokenSkipTest` | yes |
| `emptied-node-notes-newborns` | An emptied node takes a shard that is news to it for one that it never held. | the same | `NewbornsTest` | yes |
| `gap-ends-while-founding` | Requests for a split's child are turned away after a second, though it is still being founded. | the same | `SlowSplitTest` | yes |
| `kept-requests-unbounded` | A node's shards may keep any number of abandoned requests together. | the same | `KeptRequestsTest` | yes |
| `marks-not-read` | A shard whose disks are all old elects a leader without asking the databases. | the same | `LostDisksTest` | yes |
| `moved-child-never-founded` | A lost child that had moved away from its parent's nodes is not founded again, so its keys stay out of service. | `holder-of-a-moved-child-has-no-vote`, `restarted-holder-founds-no-child` | `SplitHistoryTest` | yes |
| `never-held-noted-after-stamp` | A crash after the stamp leaves a node that missed a split looking like a lost disk. | the same | `UnstampedSplitTest` | yes |
| `override-drops-newer-parent` | A second override hands keys back to an old child, and drops what its parent has saved since the first. | `abandoned-copy-outranks-later-history` | `RefoundingTest` | yes |
| `override-ignores-database-tokens` | An override skips tokens from the log's ceiling alone, so they go back if it lost an adoption that had raised them. | `history-ignores-database-tokens` | `RefoundingTest` | yes |
| `parent-serves-childs-keys` | A shard whose log lost a split in an override goes on serving keys that the charter gives to its child. | `shard-serves-beyond-the-charter`, `origin-keeps-its-childs-keys` | `SplitHistoryTest` | yes |
| `replica-ignores-first-call` | A replica asks for its shard back, though no node can call its own yet. | the same | `FirstCallTest` | yes |
| `shards-keep-requests-uncounted` | A node hands requests to its shards without counting them. | the same | `KeptRequestsTest` | yes |
| `sole-voter-keeps-its-tokens` | An override does not make the tokens of a restored one-node cluster leap. | `serving-shard-keeps-its-tokens` | `NewHistoryTest` | yes |
| `unpaused-leader-at-rest` | A leader that has not heard of a pause confirms it. | the same | `AtRestTest` | yes |
| `woken-leader-delivers` | A leader that wakes from a freeze delivers before it knows whether it still leads. | the same | `WaryDatabasesTest` | yes |

## The store

| old mutant | the defect | mutants now | tests | seen |
| --- | --- | --- | --- | --- |
| `given-up-memory-used` | The cache goes on using memory that it has given to the index. | the same | `RecordMemoryTest` | yes |
| `half-cleaned-file-retired` | The cleaner retires a file whose live rows did not all fit into the copy. | the same | `ReplacedPartsTest` | yes |
| `merge-escapes-pruning` | Changes that merge take a removed database's value into a file that is not pruned. | the same | `ReplacedPartsTest` | yes |
| `narrowed-copy-keeps-its-queues` | A parent and a child that are made from one copy both deliver all its updates. | the same | `NewHistoryTest` | yes |
| `overtaken-snapshot-kept` | Writes that follow a snapshot's beginning leave no mark, so a snapshot whose files hold them is kept. | the same | `StateStoreTest` | yes |
| `replaced-values-count-as-live` | Values that were replaced inside a chain count as live, so the files outgrow their slack. | the same | `ReplacedPartsTest` | yes |
| `shared-bit-drops-value` | The cleaner drops a value because another database, which shares its bit in the index, was written later. | the same | `ReplacedPartsTest` | yes |
| `snapshot-without-memtable` | A snapshot leaves out the changes that are still in memory, although it cuts the log that has them. | the same | `ReplacedPartsTest` | yes |
| `stale-cached-record-read` | A cached record is used although the index has a later version. | the same | `CachedRecordsTest` | yes |
| `stale-record-file-loaded` | A record file that holds an earlier file's rows is loaded. | the same | `StaleFileTest` | yes |
| `unfinished-file-waits` | Every copy begins with the emptiest file, so a row that fills a file alone may never fit. | the same | `ReplacedPartsTest` | yes |
| `writer-error-swallowed` | The record writer goes on after an Error, without the changes that it was writing. | the same | `ReplacedPartsTest` | yes |

## Rules that had to carry over

These come from [the guard](restart-guard.md), [the override](override.md), `lab/models/rules.pml` and [the bugs](bugs.md) in brackets. Those that a line above covers are left out.

| the rule, or the bug | mutants | tests | seen |
| --- | --- | --- | --- |
| A restarted replica hears everyone, after its start | `raft-ask-all`, `raft-ask-learners`, `raft-answers-are-fresh` | `GuardTest`, `MembersTest` | yes |
| An answer covers memory, and is synced | `raft-answer-covers-memory` | `GuardTest` | yes |
| It votes only in a later term, and for a log that reaches its floor | `raft-vote-above-floor-term`, `raft-vote-for-floor-log` | `GuardTest` | yes |
| Lost disks make a shard wait, and a power cut does not (G11) | `raft-lost-majority-waits`, `raft-lost-until-floor`, `raft-recalled-log-must-exist`, `raft-kept-disk-waits-too`, `raft-kept-disks-go-on` | `GuardTest` | yes |
| The review of a floor | `raft-review-floor`, `raft-review-skips-idle-logs`, `raft-idle-before-the-round` | `GuardTest`, `SurveyTest` | yes |
| The databases' marks hold elections back (R1) | `raft-wait-for-a-database`, `raft-marks-are-a-floor`, `engine-ignores-marks`, `batch-ahead-of-its-mark`, `mark-judged-by-position` | `GuardTest`, `EngineTest`, `MarksTest` | yes |
| Each connection names its cluster and founding (G2, G7) | `any-cluster-is-a-peer`, `any-founding-is-a-peer` | `StrangersTest` | yes |
| A disk from the time of one node does not serve alone (R5) | `raft-sole-voter-hears-the-charter` | `ForgottenPastTest` | yes |
| A damaged stamp is no lost disk (N161) | `stamp-copy-ignored` | `StampCopyTest` | yes |
| An override passes every earlier one | `override-stays-below-a-marked-one` | `RefoundingTest` | yes |
| An override leaves alone what its silent nodes could serve | `silent-majority-is-abandoned`, `override-misses-a-finished-move` | `RefoundingTest` | yes |
| One full disk stops nothing (S2) | `one-full-disk-refuses-writes` | `VotersTest` | yes |
| A node that cannot be reached does not lead (PR1) | `unreachable-leader-goes-on` | `UnreachableNodeTest` | yes |
| No hand-back before a node is reached and warm (N370) | `unready-replica-asks-to-lead`, `node-leads-before-it-is-reached` | `LeadershipTest`, `HealthTest` | yes |
| After a failed sync, the whole node is silent (R11) | `failed-node-speaks` | `MessagesTest` | yes |
| A move adds a learner first, and takes a silent voter out first | `raft-learner-first`, `raft-silent-voter-goes-first` | `MembersTest` | yes |
| Both halves of a joint configuration count, and no learner does | `raft-commit-needs-both-halves`, `raft-confirm-with-old-voters-too`, `raft-confirm-with-voters-only` | `MembersTest` | yes |
| Answers lead an old disk to the present members | `raft-answers-name-members`, `raft-name-uncommitted-members`, `raft-settled-ends-asking`, `raft-tombstone-has-a-mark` | `MembersTest`, `SurveyTest` | yes |
| A replica is deleted only when its removal is settled | `raft-delete-only-when-settled`, `raft-only-committed-settles` | `MembersTest` | yes |
| A leader that leaves serves nothing, and a stranger gets a pre-vote | `raft-leader-never-removes-itself`, `raft-pre-vote-for-strangers` | `MembersTest` | yes |
| A move needs room (G8) | `move-begun-without-room` | `RoomForMoveTest` | yes |
| A child is trusted, guarded or lost, as its parent's past demands | `raft-first-founding-needs-no-guard`, `raft-guard-when-founding-again`, `raft-child-of-a-lost-disk-is-lost` | `GuardTest` | yes |
| A split that a move overtakes splits nothing | `overtaken-split-counts`, `overtaken-split-counts-in-a-copy` | `SplitHistoryTest` | yes |
| A child is durable before its parent's snapshot passes it | `snapshot-passes-an-unfounded-child` | `SplitHistoryTest` | yes |
| Damage in the state condemns no log (R10) | `damaged-state-condemns-log` | `RottenStateTest` | yes |
| Frames on the replication port are bounded, alone and together (X6, N160) | `frame-of-any-length`, `unfinished-frames-unbounded` | `FramesTest` | yes |
| A node sends only a snapshot's files, and only to allowed hosts (H1) | `lender-sends-any-file`, `any-host-is-dialled` | `CopyTest`, `StrangersTest` | yes |
| Connections run out from 256 shards on (N262) | None. A connection serves a whole loop, so their number does not follow the shards. | | |
| An IPv6 address breaks a copy (R14) | None. A copy names its lender, and uses the connections that are open. | | |
| One message takes half a minute to parse (N521) | None. That was in JRaft's generated classes, and the parsed part of a frame is bounded. | | |

The gate also needs the old bugs' own [cases](../lab/cases/README.md) to stay gone, and both [fixtures](../lab/fixtures/README.md) to open whole. This page does not record those runs.

## What the list found

- **One rule had not been ported.** A disk from before a one-node cluster grew asked the charter's voters, but did not wait for them, and could lead alone. That is [R5](bugs/R5-one-node-disk-serves-alone.md) again, and is fixed.
- **Six defects had no test** that would outlive JRaft: the two of a copy's syncs, the leader's patience, a paused copy, a broken one, and a write after another file has failed. A cut under a read was met only by chance.
- **Without any sync, the engine refuses to serve** and gives no wrong answer, so `PowerLossTest` first failed for the wrong reason. That mutant now syncs each file's first batch, and ignores the databases' marks.
