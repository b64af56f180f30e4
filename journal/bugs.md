# Bugs

What fault tests, the simulator and fuzzers found, and what keeps each one found.

## The client trusted a cut-off leader's map

- **What:** a node that had answered `NO_QUORUM` went on describing itself as the leader. The client
  believed it and sent the commit again. If that copy went unanswered, a write that could have been
  refused ended as unknown. No answer was false.
- **Found by:** a scripted test of the client's outcomes.
- **Fix:** on an open stream, a map counts only if it names a later term.
- **Kept found by:** `OutcomeTest.timeoutAfterEveryCopyWasTurnedAwayIsARefusal`.

## A fenced turn starved its callers in a convoy

- **What:** after `FENCED`, a shared grant's callers ran again singly, each a whole round of the
  leader's queue after the last, until some timed out.
- **Found by:** freezing the clients and killing nodes under 5,000 writers on one entity.
- **Fix:** they run again together, unless the commit was refused for what it held
  ([shared grants](shared-grants.md)).
- **Kept found by:** `SharedGrantTest.afterALostGrantCallersRunAgainTogether`.

## An update that wrote nothing was answered from a dead grant

- **What:** a call joined a Lock that had left before it began, and was shown a record that others had since replaced, while
  the grant waited in the network or in a frozen process. If its function changed nothing or threw, nothing was fenced, and the call ended on that record.
  A refusal of its change, and `Grant.commit(Change.none())`, could be as stale.
- **Found by:** a review, with frozen client processes. No update of torture or the checkers changed nothing or threw.
- **Fix:** such a caller waits for its turn's commit or for a read of that very record, and otherwise runs again
  ([stale answers](stale-answers.md)).
- **Kept found by:** `StaleRecordTest`, with the mutant `dead-grant-believed`, and `RandomDelaysTest`, `JavaClientTest` and `TortureTest`.

## A woken node was deaf for 15 seconds

- **What.** When a connection closed with entries still queued, JRaft's request processor deadlocked with its own thread until a
  15 s timeout, and blocked Netty's threads too. A second failure in that time left the shard without a working majority.
- **Found** by freezing the leader of a loaded group again and again: 8 of 17 failovers took over a second, 5 of them over two.
- **Fix.** `AppendProcessor` replaces that processor, and has no state that belongs to a connection. With that, and an election timeout 50 ms shorter, 12 of 12 took under 750 ms.
  Both processors have since gone with Bolt ([thread hops](thread-hops.md)).
- **Kept found** by no test of its own yet: it shows only as a slow failover. See [replication-adapter.md](replication-adapter.md).

## A power loss took whole folders

- **What:** the stand-in store synced every write, but never the folder that holds its folder. After a
  power loss it came back empty, and had lost all that it had confirmed. A node had the same hole:
  `shards/` was not synced after a shard's folder was made in it, so the node lost its replicas. ext4
  happens to hide both; POSIX does not promise that.
- **Found by:** `fencepost torture`, seed 1 (the store) and seed 2 (the node), in the first two runs.
- **Fix:** `DurableFolders.create` syncs the whole way to a folder, also the parts that existed.
- **Kept found by:** `TortureTest` seed 1, and `WorkloadFaultsTest`, which cuts the power of a store and
  of all nodes.

## A replica never connected to a peer again

- **What:** two replicas stayed out of their shards for good after healing, one waiting for a peer that
  was up. Every attempt to connect failed, while other shards between the same nodes were connected.
  The explanation that fits is that Bolt keeps a connection in its pool if it closed just as it opened,
  and then opens no other. A proxy in front of a dead node behaves so, and so does a crash.
- **Found by:** `fencepost torture --seed 2 --seconds 40`, as a stuck cluster.
- **Fix:** `PeerClient` empties the pool before each attempt.
- **Kept found by:** `TortureTest` seed 2. It is a race, so not every run of that seed meets it.

## One wiped disk blocked elections for ever

- **What:** a hole in the [restart guard](restart-guard.md)'s rule itself. A leads, and stores an entry that
  it never commits. B and C restart, hear of that entry, and from then on vote only for a log that has
  it. Then A's disk is wiped. No such log exists any more, and the shard stays down with two good disks.
- **Found by:** `WorkloadFaultsTest`: power loss on all nodes, then a pause and a wipe of one. A shard
  never served again. That run's logs were lost, so the cause was reasoned out, and then shown by the
  test below, which failed before the fix.
- **Fix:** a replica that has no leader and is below its floor asks all the others again every 3 s, and
  takes the lower floor. That is exactly as safe as restarting it, which is what an operator would have done.
- **Kept found by:** `RestartTest.aFloorThatOnlyALostDiskReachedDoesNotBlockElectionsForEver`.

## A flipped bit kept a node from ever starting

- **What:** the check of the log at a start read only RocksDB's default column family. JRaft keeps the
  group's members in another. Damage there passed the check, JRaft failed to open the log, and the
  node blamed a full disk and exited, at every start, where it should have rebuilt from its peers.
  So did damage in an old write-ahead log that only that column family still needed.
- **Found by:** `fencepost torture --seed 20 --seconds 90` and `--seed 31 --seconds 120`, as stuck clusters.
- **Fix:** the check read every column family. The log has since left RocksDB, and a start reads every record.
- **Kept found by:** `RebuildTest.damageToTheLogsTableOfMembersIsRebuiltToo` and
  `damageToAnOldSegmentIsRebuiltToo`, and `TortureTest` seeds 20 and 31.

## A retried chain was trimmed out of order, and then stayed parked for good

- **What:** the courier let go of a parked entity's entries while they were still in the line. After
  `retry_parked` it offered a later update first. If a late offer had meanwhile delivered the earlier
  one, the later one was applied and trimmed ahead of it. The database then held a token that the
  queue no longer knew: a false `DATABASE_AHEAD`, which no retry could clear. No update was lost.
- **Found by:** the simulator, seed 930 (1505 once it had learnt to stall commits).
- **Fix:** a parked chain keeps its entries of the line in hand until they are shelved.
- **Kept found by:** `StoriesTest.aRetriedChainIsConfirmedFromItsOldestEntryOn`, and the seed.

## An idempotency key could be forgotten early

- **What:** a period of keys was dated by the last entry that the leader had replayed, but began only
  when its own record was replayed. So keys lasted too short by the time in between, which after a
  frozen leader is as long as the freeze. A patch ran a second time after 100 ms of its 1,000.
- **Found by:** the simulator, seed 2489 (later 10836).
- **Fix:** replay dates the period.
- **Kept found by:** `ReceiptsTest.aKeyUsedRightAfterALeadersFreezeLastsToo`, and the seed.

## A deposed leader called a new patch too old

- **What:** a write id from far in the log's future gets `TOO_OLD`. To a deposed leader whose time
  has fallen behind, a new patch looks like that. The caller gave up with *unknown*, although the true
  leader had the receipt.
- **Found by:** the simulator, seed 75690. Its check had excused deposed leaders, and met one that had
  just been elected again. The excuse was the mistake: without it, seed 944 fails.
- **Fix:** that answer waits until a majority has confirmed the leader.
- **Kept found by:** `StoriesTest.aDeposedLeaderDoesNotCallANewPatchTooOld`, and seed 944.

## The JSON Patch library changed the wrong field

- **What:** it unescapes a pointer's last name twice, so removing `/~01` removed the field `/`, not
  `~1`. It also let `remove` name `-` in an array, and moved an array's element into itself.
- **Found by:** cases built on RFC 6902's appendix. The appendix uses `~01` only in `test`, which is
  our own code.
- **Fix:** the last name is escaped once more for the library, and the other two are refused first.
- **Kept found by:** `PartPatcherTest`.

## Reported lag left out the time without a leader

- **What:** `oldest_ms` went by log time, which stands still between reigns. After every node had lost
  power it stayed 10 s too low until the backlog had drained.
- **Found by:** the independent checker, on separate machines ([its second run](independent-check.md)).
- **Fix:** log entries also carry the leader's wall clock. At the start of a reign, replay adds the gap
  since the last entry to the time that apply queues go by. Receipts still go by log time alone, so a
  wrong wall clock can make an age look wrong, and nothing else.
- **The fix's own bug:** the second independent check set one node's clock 25 hours ahead, and an outage of
  22 s was reported as 26 hours once that node led. A new leader now also says how long ago it last knew a leader,
  by its monotonic clock, and the wall clocks may add 2 s to that at most. They decide alone only after a restart
  in which the new leader has known none. That case remains: with every node restarted on a clock set back by
  an hour, the checker found the age 13 s too low. Nothing but a wall clock can measure a time when all were off.
- **Kept found by:** `BoundsTest.theAgeOfABacklogIncludesTheTimeWithoutALeader` and
  `aWrongWallClockHardlyChangesTheAgeOfABacklog`.

## A node that was catching up was reported unreachable, and took its shard back too early

- **What:** up to 32 MiB of entries could wait for the shard's thread, and the log took them for
  replayed. A status report waited behind them and timed out. The node also believed that it had caught
  up, took its shard back, and then needed 1.8 s before it could serve.
- **Found by:** the independent checker, on separate machines.
- **Fix:** 2 MiB at most, and a follower's report no longer passes through the shard's thread.
- **Kept found by:** nothing automatic, since only the time was wrong. `failover.json` shows it as
  `unavailable_ms`.

## A hundred unfinished HTTP requests took a node's heap

- **What:** bodies were meant to count against the memory budget as they arrived, through Armeria's
  `peekData`. But asked for a whole body, Armeria gathers it first and peeks afterwards. 100 clients that
  each sent 4 MB and stopped one byte short made a node hold 400 MB while it counted 266 KB, and a node
  with 256 MB died. Single gRPC calls were counted in the same way.
- **Found by:** the test below, at its first run. We first blamed the million abandoned locks of the test
  beside it, which had only met the dead node; they leave a live heap of about 35 MB.
- **Fix:** `Admission.asItArrives` hands the body on piece by piece.
- **Kept found by:** `GrpcStreamLimitsTest.silentAndUnfinishedHttpRequestsForMoreThanTheHeapShutNobodyOutOnceGone`.

## A leader's rotten table spread to the follower that it rebuilt

- **What:** a table that was damaged after the start was sent in every snapshot until the six-hourly
  scrub, and each time it was the follower that stopped. Worse, the follower scrubbed in the background
  while it acknowledged entries, so two replicas that held an update could both give up their logs.
- **Found by:** reading the code.
- **Fix:** a leader checks a snapshot while it sends it, and a follower before it takes it. Scrubbing the
  live tables would not do, since a snapshot keeps files that they have compacted away.
- **Kept found by:** `DamagedDiskTest.aLeaderThatSendsARottenSnapshotFindsOutAndIsRebuiltToo`, for the
  leader's check. No test reaches the follower's window.

## Decoders that failed in the wrong way

- **What:** a vote file with a good checksum and an unreadable address gave a null vote. A config file in
  a broken encoding was blamed on its permissions. A store's row that was too short threw a bare
  `BufferUnderflowException`. The first and last lie behind checksums, so no disk is likely to cause them.
- **Found by:** `.ci/fuzz`, each within seconds. A minute each on the framing, HTTP, patches, the stamp,
  the shard's image, a snapshot's list of files, the log's segments and a whole shard found nothing.
- **Fix:** each now says that the file is damaged or malformed.
- **Kept found by:** the inputs of `ReplicaFilesFuzzTest`, `NodeFilesFuzzTest` and `RowFuzzTest`.

Two other findings were the fuzz tests' own. Jazzer solves checksums, so the test of the log's segments
now tells a forged record from a damaged one. And its protobuf mutator built a patch with a null
idempotency key, which none of 36,408 orders of those fields on the wire gives, so the shard's test now takes bytes.

## A benchmark with any fault was clean, whatever failed

- **What:** the limit on failures was simply off in a workload with faults. With one database paused for a second and all 5,022 updates refused, the verdict was clean.
- **Found by:** an independent review.
- **Fix:** each failure is now judged by itself, against [the time that each fault accounts for](../workloads/README.md#the-verdict). Excusing whatever overlapped a fault
  would have been simpler, but a node that is down for the whole run would then excuse everything, and serving through that is the point of the system.
- **Kept found by:** `FiguresTest`. So is a second fault of the report: `unavailable_ms` ran from any write to the next saved one, even if the first had failed or vanished
  at once and nobody then wrote for seconds. It now counts only writes that the windows show, and each window gives its longest wait, which its p99 can hide.

## One lost packet cost a long run its verdict

- **What:** in two of three runs on separate machines with 9 million entities, reading one store ended in
  "UNAVAILABLE: io exception". The client gave up connecting after 1 s, just when TCP resends a lost first
  packet, and the checker tried once. It connects to later stores while earlier ones fill the link.
- **Found by:** the benchmark. We first blamed memory, but a store of 1.7 million entities served 7 slow
  readers at once in 280 MB. A listener that ignores the first packets gives the very message. That this
  is what happened in those runs is an inference: the message hid its cause, which it now names.
- **Fix:** connecting may take 2 s, and `QuietStore` goes on where a connection failed or broke.
- **Kept found by:** `StoreReadingTest`.

## A record file that had lost whole rows passed for sound

- **What:** only rows have checksums, so a file cut at a row's end, or to nothing, passed them all. The
  cleaner took it for empty and deleted it, and the next snapshot recorded the short length as right.
  A replica that started from that snapshot would have served older records, or none, without an error.
- **Found by:** an independent review of the code. It takes a disk that forgets under a running node.
- **Fix:** the cleaner, the scrub and each snapshot compare a file's length with what was written.
- **Kept found by:** `ShortFileTest`, whose three tests failed before the fix.

## A start no longer checked the tables

- **What:** loading the record files checks them, so the scrub after a load went when they came. But
  receipts and backlogs are still in RocksDB's tables, whose damage then waited for a read or the six-hourly scrub.
- **Found by:** `DamagedDiskTest`, which waited two minutes for a replica to be set aside. We first
  blamed a race with that scrub.
- **Fix:** loading a snapshot checks its tables first, and so before the replica acknowledges anything.
  A start with a large backlog is slower by one read of it.
- **Kept found by:** `DamagedDiskTest`, which now damages tables and record files in separate runs.

## A mutant that no longer did anything

- **What:** `acknowledged-before-sync` turned off a switch that only JRaft's own log reads. Once the log was
  ours, the mutant still applied, changed nothing, and so showed nothing about `PowerLossTest`.
- **Found by:** `./fencepost mutants`, where it survived. `MutantsTest` only sees that a patch applies.
- **Fix:** it now removes the sync from `SegmentWriter`, and the unchanged test catches it. The switch is gone.

## Mutants that drifted

- **`serves-while-splitting` survived.** It relied on two seeds of the simulator, and each change to the core gives a seed another run. `ProposedSplitTest` now builds that moment by hand.
- **`lock-freed-before-durable` was caught by another sign:** a commit is fenced while its lease runs. Of 300 seeds, 83 show that sign with the
  mutant and none without, and 120 others show the signs that it named before. It may now be caught by either.

## Tests that were replaced after a failure

Each was checked by someone who did not write the change, but for the last, which moved only ports.

| test and change | was it wrong? | is the new one as strict? |
| --- | --- | --- |
| The simulator's `LeaseCheck` stopped requiring that a late commit is refused (seed 773) | Yes. Until the leader ends the lease nobody else has the lock, and no promise rests on a clock | **It was not:** it set no bound on how late. It now requires a refusal once the leader has ticked past the end. The mutant `lease-outlives-its-end` survived the simulator before, and seed 1 now catches it |
| `PowerLossTest` restarts the nodes first (`a3a11f3`) | No. It only caught its mutant for an unclear reason | **It was not:** the restart also syncs whatever founding left unsynced. Both cases now run |
| The lag rule follows the backlog from before the preload (`66a3619`) | Yes. It took the true backlog for 0 while status rightly reported the preload's | Yes. The bounds are the same, and those samples are now compared with the truth |
| The independent checker's clients wait 6 s, not 3 (`07e7777`) | Yes. They left just as a leaderless node answers | Stricter. No rule depends on that time, and more answers are checked |
| Torture's patterns for the files to damage (`0742274`) | Yes. They matched nothing | Stricter |
| Torture asks every 300 ms whether the nodes have recovered (`0742274`) | It opened connections needlessly fast | Yes. The condition and the 120 s are the same, and asking less often gives fewer chances to pass |
| `StoriesTest` counts a convoy's log records by the size of a turn (`f5f6ec9`) | Yes. It allowed 5,000 patches fewer than 50 records, and turns of 64 in place of 256 need 84 | **It was not:** the limit followed the setting, so turns of 1 would have passed. Turns of 256 must again take fewer than 50, and the defaults fewer than 90 |
| The mutant `lock-freed-before-durable` may also be caught as "not what its caller asked for" (`0872e96`) | Yes. Seed 1 now meets that sign of the same defect first | Yes. Of 300 seeds, 90 show that sign with the mutant and none without, and 164 others still show the earlier signs |
| `SegmentFuzzTest` excuses records that Jazzer gave a right checksum (`40b8aa6`) | Yes. No checksum keeps out a forger | **It was not:** it asked the log's own parser what is forged, and so excused any damage that the parser missed. With the checksum's check removed, a flipped bit passed. The test now has its own judge, a damaged seed, and compares what was recovered with what was written. That defect fails it |
| `ShardFuzzTest` takes bytes (`fbffe0e`) | Yes. It built a message that no node can receive | Yes. The assertions are the same, and every request reaches a node as bytes |
| `RebuildTest` and torture damage segments, not RocksDB's files (`4eee1d2`) | Yes. Those files were gone | Yes. Each case has its counterpart and the same assertions. The case of an old segment now also requires a newer one. Torture counted a fault even when there was no snapshot to damage; it now says so, and counts none |
| `LeaseCheck` as tightened in the first row (`8fee74d`) | It replaced a check that was too weak | Yes. It catches a lease that is 1 ms too long, in 13 of 300 seeds. It does not see a leader that ticks late, but `StoriesTest` fails on 50 ms of that |
| `BenchMachinesTest` keeps its ports claimed | Yes. It gave up its claim before it used them, and they were taken | Yes. Only the port numbers changed |

### Tests that changed with growth, the plain wire and the divided check

Not all of these followed a failure. Someone who wrote none of them read every change to a test, a mutant or a check since `5344d9b`.

| test and change | is the new one as strict? |
| --- | --- |
| `RestartTest`: two empty disks wait for an override | Stricter. It also requires the wait, and ends with the same values |
| `RebuildTest`: all three founders stop, not one | **It was not:** one founder beside two empty disks was no longer tried. That case is back, and must wait for an override |
| The preload tries a failed write twice more | **It was not:** any number of failures passed. The run still goes on, but one failure now spoils its verdict |
| Torture's wait for recovery counts the placement group's replica | **It was not:** that replica alone passed for a whole node. Every group must now be there. And a halt passed as a removal on words that other lines of a log have too |
| `WireExchangeFuzzTest` allows fewer requests when answers come between the pieces | **It was not:** any number could go missing. Now only as many as there are Cancels |
| `RowsFuzzTest` and `RecordFilesTest` know rows of changes | **Not quite:** the first skipped such a row's key and length, and the second never looked at what a fold is given. Both now do |
| `ShortFileTest`, `PeerClientTest`, `StreamLimitsTest`, `FarClockTest`, `MoveTest`, `MissedSplitTest` | Yes. Cases that moved kept their assertions, and the limits now run on both wires |
| The simulator has many shards | Yes. The same 8,000 seeds run without growth, and the three that once found a bug give the same events at the same times. Seed 1 catches `no-receipts` |
| `CheckerTest` goes through the divided check | Stricter. Each story must get the same verdict whole and divided |

No restored check found a fault in the system.

### Tests that changed with the review of moves, and with torture's growth

Someone who wrote none of them read every such change since `945e706`.

| test and change | was it wrong? | is the new one as strict? |
| --- | --- | --- |
| The model counts a node as harmed even after it has dropped its replica (`86b4414`) | Yes. In both counterexamples the new voter had a bad disk and dropped its replica before it had caught up, and then another voter's disk was emptied. Two lost disks wait for an operator, and an old one beside a lost one is outside [the assumptions](../docs/guarantees.md). So is a lost one and then an old one, which confirms a deposed leader if there is a second term | **It was not:** a removed voter stayed harmed for ever, which barred later old disks and excused any dead end. Only the joiner does now. A learner that was still empty had always excused one too, and now only two voters do. All scenes hold |
| The independent checker asks a new node only once it is ready (`74211be`) | Yes. No document promised that a node serves before `/readyz` passes | **It was not:** nothing that a joining node said was checked, and one that never became ready was never asked. It is asked from the first again, and only its 503s before it is first ready are excused. In `calm` with seed 1 there were 73, all within 0.8 s of that |
| Torture lets a node die for good only while every group has three voters (`2e3be7e`) | Yes. A shard with two stops if either fails, as documented | **Not quite:** it also spared nodes that no majority needed. Only the groups in which the node votes count now |
| `noMoveBeginsWhileASplitIsBeingProposed` gave way to tests of the log's rule (`2ff2541`) | Its clock is gone | Stricter. With the rule taken out, `ReshapeTest` finds the child on the old voters |
| The tightenings in the table above | | Yes |

The tightenings in this last table were then read by someone else again.

| change | is it as strict as what it replaced? |
| --- | --- |
| The model's excuses (`7a8eb14`) | Stricter. `harmed` and `overlapped` are each set in a subset of the states in which they were, so more faults strike and fewer dead ends pass |
| The checker and a joining node (`e69795f`) | Stricter. What it excuses was not even sent before. It still sets no limit on how long a node may take to be ready |
| Whom torture spares (`cc22475`) | Stricter. The old condition implies the new one, so the node dies at least as early |

## A scrub could call a healthy replica damaged

- **What:** a snapshot from the leader replaces the record files by others of the same names. A scrub that was just then
  between reading a file and checking its length took the new file for damage. The node would have stopped, and set the replica aside.
- **Found by:** reasoning. A scrub runs every six hours, and the window is the reading of one file.
- **Fix:** what a scrub finds after its files were closed does not count.
- **Kept found by:** `RecordFilesTest.aScrubThatIsOvertakenByALoadDoesNotCallTheNewFilesDamaged`.

## Two empty disks gave tokens out twice

- **What:** two of three replicas came back empty, and the shard went on by itself from the third, without the
  updates that this one had missed, and with no leap in its tokens.
- **Found by:** reasoning. The test of two empty disks expected just this, with a third that happened to be level.
- **Fix:** [the shard waits for an override](restart-guard.md#two-lost-disks). That test now expects the wait.
- **Kept found by:** `LostDisksTest.twoLostDisksWaitForAnOverrideAndTokensThenLeap`, and three stories in `RestartTest`.

## Connections that outlived a partition

- **What:** after a partition of 14 s, the hand-back left a shard without a leader for 5 s, and a node could take a peer for
  unreachable long after the repair. Both used old connections on which TCP was still backing off.
- **Found by:** the independent checks, on separate machines. Our relays lose no packets, so our own tests could not.
- **Fix:** [a connection that falls silent is replaced](lost-leader.md), and a node asks for its shard back only over wires that work.
- **Kept found by:** `PeerClientTest` and `DirectoryTest`, through a proxy whose old connections pass nothing, and
  `ReplicationTest.leadershipReturnsOnlyToAReplicaThatIsReadyAndReachesAllTheOthers`.

## A node that missed a split counted as a lost disk

- **What:** a node was cut off during a split, and later took a snapshot of the parent that had passed the record. Its replica
  of the child thus began empty, which the guard takes for a lost disk. When one other disk was then really lost, the child
  saw two and waited for an operator, although the third replica had everything.
- **Found by:** `torture --growth --seed 8 --seconds 120 --rate 300`, and again by seed 10 in 100 s.
- **Fix:** when a running node learns of a new shard that names it, it notes that it has never held that one (`Newborns`). The
  replica then starts as a founder's does: empty, guarded, and with nothing lost. A node that starts on an empty disk notes
  nothing for the shards that exist by then. Taking any absent folder for "never held" would have been simpler, but would have
  let two deleted folders pass unnoticed.
- **Kept found by:** `MissedSplitTest`.

## Torture could not restart a node on its own port

- **What:** a fault of the harness. The relay in front of a node was given 2 ms to let go of its port. With a load average
  of 90 on 32 cores the port was still taken, and the node was never started again.
- **Found by:** `torture --growth --seed 4 --seconds 120 --rate 300`.
- **Fix:** it waits until the port is free.

## A rolled-back sole voter kept the other voter from being elected

- **What:** its guard turned down each election that it held by itself, but each used up a term, so the voter that it had forgotten was
  always a term behind. The shard took over 20 s to get a leader. Nothing was lost.
- **Found by:** the running time of the test below, 31 s.
- **Fix:** [its election timer is held back while it is below its floor](membership-safety.md#what-was-built). The test takes 8 s.
- **Kept found by:** nothing, since no test asserts on speed. `MovedGuardTest.aRolledBackSoleVoterDoesNotElectItselfWhileItsLearnerMayVote` tells the story.

## A split that a move overtook founded its child on nodes that had left

- **What:** a split's record lists the voters, and moves kept out of its way for 10 s by a clock. If the shard's thread paused for longer and
  a move was asked for meanwhile, the child got the old voters while the charter gave it the new ones. After three such moves nobody would have
  founded it. Only placement's one step at a time stood in the way.
- **Found by:** review, and then the test below, which pauses that thread.
- **Fix:** no clock. Each replica compares the record with the configuration at the record's own index, and if they differ it only begins a reign.
- **Kept found by:** `ReshapeTest.aSplitThatIsLoggedAfterAMoveFoundsTheChildOnThePresentVoters`.

## A move dropped the slow voter that made up for a dead one

- **What:** a leaving voter that took entries but answered no question for 5 s was removed, though a voter that stays was down. That
  change could never be committed, and a shard that had been serving stopped.
- **Found by:** review, and then the test below.
- **Fix:** a silent voter is dropped only while all that stay answer and keep up.
- **Kept found by:** `MoveTest.aSilentVoterIsNotDroppedWhileTheShardNeedsIt`.

## A stuck shard kept another's replica from being opened

- **What:** a node that was asked for a child that the charter did not list yet waited until all its other replicas kept up, since any
  might be the parent. So one shard's outage could spread to another, and keep its split from being recorded.
- **Found by:** review, and then the test below.
- **Fix:** the split's step says where the child begins, and so which replicas can be its parent.
- **Kept found by:** `ReshapeTest.aChildIsOpenedThoughAShardThatCannotBeItsParentIsStuck`.

## A stray learner barred a split for good

- **What:** one late call of a move that is over adds a learner, if the shard's leader has missed the newer charter. A split then waited for
  ever. It cannot be called off, and no other step of that shard can begin beside it.
- **Found by:** review, and then the test below, which makes that call itself.
- **Fix:** a split that has to wait lets any learner go.
- **Kept found by:** `PlacementTest.aSplitIsNotHeldUpByALearnerThatALateCallAdded`.

## Torture killed the second of a shard's two voters

- **What:** a fault of the test. It took the removal of a dead node for the end of its replacement, and let another node die for good.
  But a gone node is removed as soon as every group has dropped it, [as documented](../docs/operating.md), and two shards still had only
  two voters. They rightly stopped.
- **Found by:** `torture --growth --seed 37 --seconds 90 --rate 300`.
- **Fix:** a node dies for good only while every group in which it votes has three voters. All other faults still strike shards that have two, and
  the checks and limits are the same. An operator can make the same mistake, so `docs/growing.md` now names it.

## A dead node could not be declared gone, though its shard had a majority without it

- **What:** a shard had just got its third voter back, and the step only waited for the voters' snapshots, when one of the first two died. The step could
  never finish, so the charter still showed two voters, and placement refused for good to declare that node gone.
- **Found by:** `torture --growth --seed 37 --seconds 90 --rate 300`, once the test had been put right.
- **Fix:** a step in which nobody leaves is done when the voters are committed. Snapshots only release restarts from those who left.
- **Kept found by:** `PlacementTest.addingAThirdVoterFinishesThoughOneOfTheFirstTwoHasDied`. That seed meets the moment only sometimes.

## A restarted node stayed unready

- **What:** three of six nodes were started again together. Every shard then had a leader, and two of them were ready, but the third still failed `/readyz` after 180 s.
- **Found by:** `GrowthOutagesTest.aShardServesAndRestartsWhilePlacementHasNoMajority`, once, on two cores that other work also used.
  Then `torture --growth --seed 37 --seconds 90 --rate 300` showed the like: of two nodes that had restarted together, one never saw the other lead a shard, so placement stood still.
- **Cause:** not known. The guess is that it had stopped asking one peer which shards that leads. 20,000 calls with deadlines of 0 to 3 ms all ended, so a
  call that never ends was not reproduced.
- **Fix:** for every cause that fits, since we could not tell which it was. No exception, in asking or in dealing with the answer, ends the asking, and nor does a call that never ends.
  Once a peer has failed for 5 s, the node leaves behind all that it had for that address: the channel, the pool, and Armeria's memory of an address that once began with anything
  but HTTP/2 settings. So nothing that a restart of the node would clear on that way outlives 5 s. A node also logs why a peer has not answered 60 times in a row.
- **Kept found by:** `DirectoryTest`, with an exception at either place, a connection that begins with HTTP/1 or a GOAWAY, and one on which every call fails, and by the mutant
  `stuck-connection-kept`. No test makes a call that never ends, and the two failures themselves were never reproduced.

## A wipe 45 s after a rollback stopped a shard for up to a minute

- **What:** the log had come to reach back only 7 to 13 s, so a node on a disk 20 s old had to copy every shard. It was still copying when
  the leader was wiped, which left one whole replica. Nothing was lost, but 4 to 16% of the run's updates failed.
- **Found by:** `bench workloads/failover.json` at full scale, on one machine and on separate ones. The tests' shards are copied in a moment.
- **Fix:** [more log for a large shard, a faster copy, and no hand-back in mid-copy](quiet-disk.md#wrong-guesses).
- **Kept found by:** only that workload.

## An override gave a key two owners

- **What:** a node was down while its shard split, and the other two then lost the parent's files. After the override the parent went on
  from that node's log, with its old range. It and the child both saved updates of one entity.
- **Found by:** reasoning, and then the test below.
- **Fix:** the command first tells every node where the shards begin, and each stores that (`Borders`). A leader whose range holds such a border
  begins its reign with a split that founds nothing, so the range is given up in the log, before anything is served. Refusing instead would
  have stopped the parent's own half for good, and a waiting replica cannot tell its range, since it has replayed nothing yet.
- **The first fix was not enough,** twice. If the child was lost on all its nodes, its keys stayed with the parent, to which nobody sends them, for good. That
  split now lists voters and founds the child again. And a parent that served already kept the keys of a child that turned up later. It now begins a new reign.
- **Kept found by:** `OverriddenSplitTest`, and `MissedSplitTest.aChildThatIsLostWithTwoDisksIsFoundedAgainByTheNodeThatMissedTheSplit`.
- **A review found two more,** both where a log has missed two splits, and only the lowest border was heeded. If the child there lived, a lost child above it was
  dropped and never founded. If it was lost and could not be founded, the parent kept a living child's keys too. A leader now logs every missed split before it serves,
  in the order of the children's numbers, which is the order in which they were made. Going from the top down would let both a child and its parent found a grandchild.
- **A split under way,** whose child only a silent node has, would have been made again, from another state. The override is now refused while one of that shard's
  voters is silent and not declared gone, unless a node that answers has the child. `OverriddenSplitTest` has all three, and each failed before.
- **Two cases stayed open for a while, and are fixed.** If no node that answers had heard of the step, the split was made again, and a returning node kept the first child's
  records as if they were the second's. And a lost child whose voters were not its parent's was not founded again. [The fixes](overridden-splits.md) are kept by
  `OverriddenSplitTest.aChildOfAForgottenSplitDoesNotPassForTheOneThatIsMadeLater` and `aLostChildThatHadMovedIsFoundedByItsParentAndMovesBack`, and each has a mutant.

## A full disk stopped every node

- **What:** nothing refused a write for want of space, so a node stopped when its disk was full. Replicas fill alike, so all three did at once.
- **Found by:** a long benchmark, and then the test below, on file systems of 640 MiB.
- **Fix:** a node keeps a reserve (`DiskRoom`). Below it, each shard in which it votes answers new writes with `BUSY`. Unlike `BACKLOG_FULL` that logs no
  receipt, which would itself take room. Leaders hear of a follower's disk when they ask who leads what, about five times a second.
  Letting a follower fill up and stop would have kept the shard writing, but with two replicas, whose disks are likely to be next.
- **Kept found by:** `FullDiskTest`, where it may mount a file system, and everywhere by `BoundsTest`, `DiskRoomTest` and `DirectoryTest`.
- **Since then:** refusing writes for one follower's sake [was wrong](#one-sick-disk-stopped-the-cluster). A copy now heeds the reserve too, and placement begins none that its destination has no room for.

## One sick disk stopped the cluster

- **What:** three faults. A leader whose syncs hung went on sending heartbeats, so a third of all updates failed, while it passed `/readyz` and logged nothing. One full disk, even a follower's,
  made every shard refuse writes. And a node that started with 200 MiB free kept a tiny budget for backlogs, so 24% of the cluster's writes were refused until its next restart.
- **Found by:** an independent review of `cffc0f2`. Torture hung no disk, excused any halt on a full one, and judged only what happened after healing.
- **Fix:** [a sick node stands aside](sick-disks.md), and budgets follow the present room of a majority.
- **A sibling:** a node that started on an empty folder ended if it could not write its stamp. It now waits for the disk like any other.
- **Kept found by:** the tests and mutants [under the promise](../docs/guarantees.md#nodes).
- **Tests that changed:** `FullDiskTest` demanded that one follower's full disk refuse writes, and now demands that it refuse none. It also lifts the budget of receipts, which
  would refuse its patches before any disk is full. Torture no longer excuses a halt on a full disk or after a failed sync.

## Two nodes stood aside at once

- **What:** three disks filled alike. A follower came down to its reserve and stood aside. So did the leader, 112 ms later, before it had heard of that. It returned after 100 ms,
  but by then its patches under way had ended as *unknown*, and a shard without room could not settle them. Nothing was lost.
- **Found by:** `FullDiskTest`, on a crowded machine.
- **Fix:** a node leaves for want of room only if the others have half a reserve more than they need. Disks that fill alike now all stay, and the shard refuses writes cleanly.
- **Kept found by:** `VotersTest`, and the mutant `full-disks-leave-together`.

## A dead follower filled its leader's log, and removed replicas left folders

- **What:** once the log no longer reached back to a dead follower, SOFAJRaft logged an error at every try to send it a snapshot. And a removed
  replica left its `replica.damaged` and `replica.draft`, which can be as large as the shard.
- **Found by:** reading logs and folders.
- **Fix:** that logger is off, and each group logs once that a peer is lost, and once that it is back. Those folders go with the replica.
- **Kept found by:** `DeadPeerLogTest`, and `ReshapeTest.aNodeWhoseReplicasHaveMovedAwayKeepsNoStateAndCanHaveThemBack`.

## A follower whose snapshot was ahead of its leader's never caught up

- **What:** a leader died just as a follower had fetched its snapshot. The next leader asked before that was loaded, and so sent from further back.
  SOFAJRaft takes an entry that only the snapshot covers for a mismatch. So the leader went further back, sent its own older snapshot, and began
  again, 133,000 times in a minute. With one node dead the shard could commit nothing. Nothing was lost.
- **Found by:** `MoveTest.aNodeThatStartedAsALearnerIsElectedWhenOnlyItsLogCanWin`, once, on a busy machine.
- **Fix:** the follower leaves out what its snapshot covers (`CoveredEntries`), unless the terms show another history.
- **Kept found by:** `RebuildTest.aFollowerWhoseSnapshotIsAheadOfWhatTheLeaderSendsCatchesUp`, and `CoveredEntriesTest`.

## A review of tests that changed with the work on restarts, rounds, disks and moves

An engineer who wrote none of it read every change to an existing test, mutant and simulator class.

- The two mutants that follow `CoveredEntries` plant the same defects. They, and eight more on rounds, splits and the guard, were run and caught.
- `MemoryTables` behaves as the simulator's storage did, and every write still passes through the sum by which replicas are compared.
- `PlannerTest` no longer demands that splits come first, since the plan changed. It pins the number of copies, and now also the keys copied.
- One assertion in `PacerTest` had come to allow two results, and is exact again.
- Only `FullDiskTest`, which may be skipped, joined a full disk to a running shard. `DiskRoomTest` now does so too.

## A down database kept a dead node from being replaced

- **What:** a split waited for a long backlog to drain, and the shard could take no other step meanwhile. With the dead node still a voter, one clean restart stopped the shard.
- **Found by:** an independent review, on a running cluster.
- **Fix:** [a split waits for no backlog, and a repair for no step that cannot finish](split-backlog.md).
- **Kept found by:** `ReplacementBacklogTest`, `SplitBacklogTest`, `PlacementTest`, `PlannerTest`, and four mutants.

## A large shard might never finish moving

- **What:** a leader kept its log for a copy for ten minutes, which at 64 MiB a second is about 35 GB. A larger copy would find the log gone, and begin again.
- **Found by:** an independent review, by reading.
- **Fix:** the ten minutes count only while the follower takes nothing. What bounds the log is the disk: at one and a half times its reserve the leader cuts it, logs why, and the step says so.
- **Kept found by:** `SlowCopyTest`, and the mutant `log-cut-under-slow-copy`. It shrinks the patience to a second and slows the copy. No shard of that size was moved.

## Two tests of moves could wait in vain, and one assertion had become a retry

- **Found by:** an independent review, in which two cases of `MoveTest` timed out on six crowded cores. Both were faults of the tests.
- **`aNodeThatStartedAsALearnerIsElectedWhenOnlyItsLogCanWin`** cut only the appends to a follower, which could so catch up by a snapshot, and win. Snapshots are now cut too. The test
  makes the leader try one, and checks that the follower stays behind.
- **`everyReplicaMovesUnderWritesAndNoneIsLost`** probably hung in `Sites.write`, which could read a term of 0, propose nothing, and wait for that term to change. It now proposes
  only in a real term, and waits until the value is there or that leader has stopped. That cause is by reading. Limits, workload and assertions are the same.
- **`a81f26e` weakened `RecordSplitTest`,** and that was not recorded here. The test had waited for the cleaner to finish, and then asserted the files' size once. That commit
  removed the method by which it waited, and made it reload and measure until the size was small enough. The method and the single assertion are back.

## One update ended as unknown while a starved cluster grew

- **What:** `AddedNodesTest.growsFromThreeToSixWithoutFailingAnUpdate` got `OUTCOME_UNKNOWN` for one update, once, at a load average of up to 250 on 32 cores. That answer is never false, but the test allows none.
- **What the log shows:** threads and log writes that were stuck for 2 to 3 s, and 17 or 18 terms in each of the first three shards. Two nodes [stood aside](sick-disks.md) within 111 ms of each other,
  for 4 and 9 s. It does not show which update failed, so we do not know whether standing aside made the wait longer.
- **Causes:** a reading of the code found four ways for a healthy node to leave. A thread that waited for a processor counted as stuck, and so did workers with a long queue. A node compared its stall with
  news of the others from before it. And it could leave up to 3 s after its stall had ended, as soon as the others had forgotten theirs.
- **Fix:** [all four](sick-disks.md#when-it-leaves). The test is unchanged. A machine that is starved enough can still make an update outlast its time-out, without any node leaving.
- **Kept found by:** `HealthTest` and `WatchdogTest`, with the mutants `starved-thread-taken-for-stuck`, `flooded-workers-taken-for-stuck`, `leaves-on-old-news` and `leaves-after-its-stall`.

## A thawed leader stopped its shard a second time

- **What:** a leader that had been frozen for 8 s asked for its shard back 0.1 s after it woke, thousands of entries behind. The transfer stopped the
  shard for 355 ms and failed, and later hand-backs waited ever longer. Nothing was lost.
- **Found by:** `bench workloads/failover.json` at full scale on separate machines, in the nodes' logs.
- **Fix:** [time asleep does not count as keeping up, and the leader looks for itself](lost-leader.md#where-the-time-went).
- **Kept found by:** `ProgressTest.aLeaderThatWasFrozenDoesNotCountThatTimeAsKeepingUp`.

## After an override, a returning node kept entries that the others had replaced

- **What:** two nodes came back on old disks and were overridden while the third was silent. They elected a leader in a term that the third had already seen.
  When it returned, its entries had the same terms and places as the new ones, so Raft took them for the same, and the replicas differed for good.
- **Found by:** a cold review, and then the test below.
- **Fix:** an override that goes on without a voter makes terms leap, as it does tokens.
- **The first fix could stop elections.** Only the guard's floor leapt. If the one electable replica had leapt furthest, nothing told it of that term, and it
  would have crept there one election at a time. `anOverrideLetsTwoGoOnWithoutTheThird` timed out once. The replica now takes the term itself.
- **Kept found by:** `RestartTest.twoOldDisksThatAreOverriddenDoNotReuseATermOfTheSilentThird` and `anOverriddenReplicaThatAloneHasTheLatestEntryIsElected`.

## A sound PostgreSQL failed its check

- **What:** `database add` was refused with a duplicate key in PostgreSQL's catalog. The check tries out `CREATE TABLE IF NOT EXISTS` and rolls it
  back, and did not take the lock by which real creators take turns. So it collided with a node that created the table just then.
- **Found by:** `ResyncTest`, which adds databases to three real nodes.
- **Fix:** the trial takes that lock too.
- **Kept found by:** `MappingTest.aCheckDoesNotTripOverAnotherNodeThatCreatesTheTable`.

## Reads of a large record ran a node out of memory

- **What:** a client asked for a record of 1 MB ten thousand times, and a node with 256 MiB of heap stopped. Each round of confirmation read up to 16 MiB
  ahead, and on a busy machine nothing bounded the rounds that had been read but not yet answered. That is the cause by reading; no heap dump was kept.
- **Found by:** `GrpcStreamLimitsTest.aClientThatAsksForGigabytesAndReadsNothingLosesItsStream`, once, on an overloaded machine.
- **Fix:** the 16 MiB are for all of a shard's rounds together.
- **Kept found by:** `RoundsTest.recordsAreReadAheadWithinOneBoundForAllRounds`.

The same test later waited in vain for the stream to be closed, on an overloaded machine, and there the test was wrong. With pauses between its first
requests, the node stops reading at 3 MB of unread answers, as it should, and so has no reason to close anything. The node is now frozen while the
requests are sent. Their number and the assertions are the same.

## MariaDB did not survive a power loss

- **What:** after a power loss that kept a random share of 4 KiB blocks, MariaDB 10.11.19 would not start. The first page of a growing table was
  half old and half new, and its doublewrite buffer held no copy. Fencepost had no part in it.
- **Found by:** `torture --real-databases --seed 11 --seconds 120`. We then traced a plain MariaDB's writes and syncs, without our fault library, with each sync 8 ms longer. In 2 of
  95 batches it reused that buffer while a write of that page had no sync after it; in one of them the page had been written during another thread's sync.
- **A wrong fix:** we first lost its 16 KiB pages whole. Seed 11 passed once, but on a crowded machine seeds 11, 12 and 13 then each left
  MariaDB unable to apply its log to some page. A skipped sync before a checkpoint would explain that, though we did not trace it.
- **A fix that went too far:** a power loss then spared its tables' files altogether. A review also found that no fault test noticed if Fencepost's own extra sync was taken out.
- **Fix:** unsynced writes to the tables are lost again, in blocks of 4 KiB. Only each table's first page is not torn, since MariaDB cannot always repair that.
- **Kept found by:** `MariaDbPowerLossTest`, which cuts the power while a rival courier asks, with the mutant `stale-answered-before-sync`.

## A rolling upgrade stopped the cluster

- **What:** a leader stamped every entry with its newest format. As soon as the first upgraded node led a shard, both old nodes stopped, and all updates failed.
- **Found by:** a cold review, which upgraded three nodes from f9d7c31 one at a time, under traffic.
- **Fix:** an entry or image carries the oldest format that can replay it (`Formats`).
- **Kept found by:** `DatabaseListTest.nothingNeedsTheNewerFormatUntilTheListChanges` in core.

## A command in the middle of an upgrade stopped the old nodes

- **What:** an upgraded leader logged an operator's command, such as the retry of one entity, in a format that its old followers did not read. The documents only advised against it.
- **Found by:** an independent review, against f9d7c31.
- **Fix:** a format is used only once [every node has said that it reads it](upgrades.md).
- **Kept found by:** `FormatGateTest`, `UpgradeTest`, `RollingUpgradeTest`, and the mutants `newer-format-logged`, `silent-node-taken-for-upgraded` and `old-node-added`.

## A read stopped a node

- **What:** records kept the parts of removed databases. After three rounds of adding, writing and removing, one passed the 16 MiB that a row's place can describe. Its next read looked like damage.
- **Found by:** an independent review.
- **Fix:** folding drops those parts, and the cleaner [prunes them from idle records](request-limits.md).
- **Kept found by:** `HarmlessRequestsTest`, `RequestLimitsTest`, `PruningTest`, and the mutant `removed-parts-kept`.

## Six more requests that stopped nodes

- **What:** two patches whose write ids differed only in an unknown field; a database at the address `a%b:1`; patches that made huge trees of small texts;
  a crowd of small patches that made large parts; a crowd of large commands in one log entry; and using up a shard's tokens.
- **Found by:** going through every check and limit that a request can reach. [The list](request-limits.md) says how each was seen.
- **Fix:** each is in that list.
- **Kept found by:** `HarmlessRequestsTest`, `RequestLimitsTest`, `ShardFuzzTest`, and the mutants `write-id-with-unknown-fields`, `patch-output-unbounded` and `commands-share-one-entry`.
  The mutant `tokens-reused` plants the same defect as before, in the line that took the old one's place.

## Receipts filled the disk outside any budget

- **What:** a keyed patch's receipt holds its parts for one to two days. 1,500 patches of a 100 KB part left 130 MB on each replica, and nothing bounded that.
- **Found by:** an independent review.
- **Fix:** [a budget for receipts](receipt-budget.md).
- **Kept found by:** `ReceiptBudgetTest`, `RequestLimitsTest`, and the mutants `receipts-outside-any-budget` and `receipt-budget-only-on-arrival`.

## One entity could hold up a whole database for good

- **What:** a row kept locked, or a trigger that raised a lost connection, a deadlock or a missing right for one entity, failed each batch that had it.
  The courier then probed with that same batch, and took up nothing else.
- **Found by:** a cold review, on real servers.
- **Fix:** [such entities go last](jdbc.md#an-outage-of-one-entity), and a probe takes up other chains while it has few.
- **Kept found by:** `TroublesomeEntityTest` and `FalseOutageTest`.

## One update that threw stopped a whole database

- **What:** only an `SQLException` was traced to its update. A mapped field nested 999 deep threw a `RuntimeException`, which failed every batch that had it, and nothing
  that an operator could do helped.
- **Found by:** a review, on a running cluster.
- **Fix:** [whatever is thrown is traced to its update](stuck-updates.md), which is rejected if it throws again on a new connection. Reads go around a row that cannot be read.
- **Kept found by:** `StuckUpdateTest`, and the mutant `exception-fails-the-batch`.

## Four locked rows stopped a whole database

- **What:** entries without a verdict stayed in the courier's hands, and at 8,000 it read no more. Four busy entities filled that under a new leader. A row policy's refusal
  counted as an outage, and was never parked.
- **Found by:** a review, on a running cluster.
- **Fix:** [such an entity is set aside with nothing in hand](stuck-updates.md), and parked if it keeps failing.
- **Kept found by:** `StuckEntitiesTest`, the simulator's locked rows, and the mutant `stuck-entries-kept-in-hand`.
- **Tests that were replaced:** `OutageTest.aNodeThatFreezesWithLocksHeldDoesNotStopItsSuccessor` demanded that one call outwait a frozen node's locks, which is the wait that held
  the others up. It now offers again what has `FAILED`, and demands the same answers within the same 10 s. `TroublesomeEntityTest` demanded that a batch of nothing but troublesome
  writes fail as a call. It now takes a failure or answers, and demands of either that it name the error, quote no data, and confirm or reject nothing.

## MariaDB waited out every locked row of a batch

- **What:** the server goes on with a pipeline after an error, so 100 locked rows cost 100 time-outs, and the call missed its deadline.
- **Found by:** measuring the fix above on a running cluster. The test had allowed eight calls, and so passed.
- **Fix:** only a pipeline's first statement waits for a lock.
- **Kept found by:** `StuckUpdateTest.aHundredLockedRowsAreFoundAndGoThroughOnceTheyAreFree`, which now demands a result of the first call.

## PostgreSQL could drop a write that counted as delivered

- **What:** a `BEFORE` trigger that returns NULL skips the row without an error. And a commit whose wait for a synchronous standby is cancelled succeeds with
  a mere warning, though a fail-over would lose it. Both were answered as applied.
- **Found by:** a cold review, on a real server.
- **Fix:** rows are counted, and a dropped one is a rejection. That warning fails the call.
- **Kept found by:** `TroublesomeEntityTest.aRowThatATriggerDropsIsRejectedUnlessItWasRightAlready` and `SynchronousStandbyTest`.

## A node sent any file to any host

- **What:** `database check` with a `password_file` made every node read that file and offer it to the host in the URL. Nothing was logged.
- **Found by:** an independent review, on a running cluster.
- **Fix:** [the node's own config file says what may be read, and where it may connect](connection-policy.md).
- **Kept found by:** `DatabasePasswordTest`, `ConnectionPolicyTest`, and the mutant `password-from-anywhere`.

## A part's value could show in status

- **What:** the first line of an error that was taken for an outage was shown as it came. A trigger may put a value there, and MariaDB did so itself for a field that
  `STR_TO_DATE` could not read, which also should have been a rejection.
- **Found by:** a cold review, on real servers.
- **Fix:** what a trigger raises is shown by its code alone, and MariaDB's catch-all errors without what they quote. A MariaDB trigger that borrows a real error's number is still believed.
- **Kept found by:** `TroublesomeEntityTest`.

## An import went on past adoptions that an override had lost

- **What:** an override of the restart guard can take the end off a shard's log. A running `fencepost import` then handed that shard its own, later bookmark,
  and ended. The lost rows were never adopted, so their entities' next updates would start from empty records and overwrite them.
- **Found by:** reading, and then the test below. It stages the leap of tokens, not the loss of disks.
- **Fix:** a reign that skips tokens voids the bookmarks, and the shard refuses every page of a run that began before it. Voiding alone would not do, since the
  command carries its place. A run asks every shard once more at its end. An override after that is still not noticed, and the documents say what to do.
- **Kept found by:** `ImportTest.aRunFromBeforeAnOverrideCannotGoOnPastWhatItMayHaveLost`.

## An override after an import erased a row

- **What:** one node missed an import, and the other two lost their disks. After the override, an entity's next update began from an empty record, and replaced a row that held an allergy.
  Nothing raised an alarm. A resync could do the same, and tokens went back if a lost adoption had raised them by more than 2^40.
- **Found by:** a review, on a running cluster. The documents had described it instead of preventing it.
- **Fix:** the database refuses a part's first write if it has a row without a token, and the override asks the databases for their tokens. [The reasoning](unadopted-rows.md).
- **Kept found by:** `UnadoptedRowTest`, `FirstUpdateTest`, `FirstWriteTest` and the conformance suite.
- **Tests that changed:** the simulator compares each offered write with its own model, which now expects the mark on exactly each chain's first. One story that builds such a write by hand sets it too.

## An importing database that was away stopped the others

- **What:** every entity without a part for it was refused, reads too, whichever databases the request named.
- **Found by:** a review. Promise 5 had been narrowed to allow it.
- **Fix:** [unknown parts](unknown-parts.md).
- **Kept found by:** `UnknownPartsTest`, `ImportStormTest`, `ImportOutageTest`.

## A call that had timed out killed a sound session

- **What:** a call that waited for a connection to a frozen MariaDB got one after the thaw, and at once aborted it for being late. The server then kept the
  next connection waiting for 2 s, which made the first call after the outage fail too. Why the server did so is not known. Nothing was lost.
- **Found by:** `OutageTest.aServerThatFreezesInMidTransactionFailsTheCallAndLaterSettlesIt`, on a crowded machine. Twenty targets at once, frozen six times, showed it in 3 of 120 calls.
- **Fix:** a call that is over hands its connection back unused. The same trial then failed none of 400 calls.
- **Kept found by:** that test, though only now and then.

## A mended MariaDB stayed down

- **What:** after a restart, MariaDB failed to load a trigger, by a fault of its own. Once that was cured, the sessions that had met the fault
  went on failing, and the pool kept them. Nothing was lost.
- **Found by:** the independent checker, once. MariaDB's own fault came again later, and is explained below.
- **Fix:** after any failed call, the pool's connections are replaced.
- **Kept found by:** `OutageTest.aSessionThatHasFailedIsNotUsedAgain`, which imitates it with a trigger.

## MariaDB could not parse a sound trigger

- **What:** MariaDB parses a table's triggers whenever a session opens another copy of that table. If that session's statement is killed meanwhile, the parser stops in
  mid-text, and the server keeps that copy with its "syntax error". Whoever gets the copy then fails, until `FLUSH TABLES`. After a restart, every copy has yet to be opened.
- **Found by:** the independent checker, twice. Restarts alone never brought it back. We reproduced it on 10.11.19 without Fencepost, with three writers and `FLUSH TABLES` in a loop, for 8 s each:

  | the writers are | triggers loaded | statements that got the error |
  | --- | --- | --- |
  | left alone | 10,511 | 0 |
  | hit by `KILL QUERY` | 8,973 | 858 |
  | hit by `KILL` | 8,126 | 325 |
  | under a tiny `max_statement_time` | 9,100 | 370 |
  | aborted by their driver, which sends `KILL` | 3,709 | 28 |

  Fencepost aborts a call that is late, and the checker ends sessions. Which kill it was in those two runs is not known.
- **Fix:** none in Fencepost, since anyone's kill can cause it and the cure needs the right `RELOAD`. It is an outage, which loses nothing, and its message now names the cure.
- **Kept found by:** `OutageTest.aTriggerThatMariaDbKeepsAsBrokenIsAnOutageThatNamesItsCure`.

## An import corrupted binary columns

- **What:** on MariaDB, bytes were read as UTF-8, and the next update of any field wrote the result back. Key 0 of an `AUTO_INCREMENT` column inserted other rows.
- **Found by:** an independent review, on a running cluster.
- **Fix:** [each type is kept exactly or refused, and each write is read back](column-types.md).
- **Kept found by:** `ColumnTypesTest`, `KeyColumnTest`, `MappedColumnsTest`, and the mutants `bytes-read-as-text` and `key-zero-numbered`.

## Separate fixes that did not fit together

The first run of the whole suite after the fixes of a review, on a crowded machine, failed several tests.

- **A deadlock passed for a locked row** on PostgreSQL. [The system was changed](stuck-updates.md#what-failed), and `OutageTest` was not.
- **`bench` gave up** if a new node took over a second to say how much disk it has. It now waits longer for that first answer. `BenchMachinesTest` is unchanged.
- **`DeliveryTest`'s race of four couriers was replaced.** It demanded a final verdict from every call, but a write that waits too long for a rival's lock is now rightly `FAILED`.
  It offers such writes again, as a courier does, and allows no other failure. What it demands of the final answers and of the trigger's record is the same.
  Its case of two rejections now does likewise: at a load average of 300, the call reported after 5 s what it had settled, as it should.
- **`OnceTest`'s case of a rounded value was replaced.** It began with a write that is now rejected. It starts from the row that an earlier version left, and a new case has a trigger alter the value.
- **`ParkingTest`'s missing fence table** had its resync refused for doses that another of its tests had left. It now lifts that constraint for the resync.

At that load, ten times the cores, two unchanged tests also ran out of time once: `StoreCommandTest`'s load did not reach its count within a minute, and a conformance test's
batch of 9 MiB was answered only in part after 5 s. Their limits were left as they are.

## Repairs took effect twice

- **What:** a resync could run a department's statement again, giving an update up fired the table's triggers again, and a missing fence table was made anew.
- **Found by:** the independent checker and a review. At first the documents were changed, and not the code.
- **Fix:** [once for each token](once-for-a-token.md).
- **Kept found by:** `OnceTest`, `OwnTablesTest`, `ParkingTest`, and the mutants `restore-runs-twice`, `giving-up-fires-trigger` and `lost-fence-made-anew`.

## A review of tests that changed with the work on real databases

An engineer who wrote none of it read the changes, and drew the seeds' plans. No fault test was run for this.

- **Sparing MariaDB's tables is sound.** A real power loss may keep every write to them, and no page is written before its log is synced. Keeping new files'
  names hides only a server's own faults, and nodes still lose theirs. Why whole pages failed was never traced, so a fault in our own library is not ruled out.
- **Torture can catch an answer that comes long before the commit is durable**, as from a server that syncs once a second. It is unlikely to catch one that is early by a single sync,
  since it slows no database's syncs and its trap stops commits before the blow. No mutant shows either. Only `DeliveryTest` guards the extra sync on MariaDB, by counting it.
- **The short torture went from seed 1 to 2** in the commit that planted `fence-not-locked` in PostgreSQL's fence, and no failure of seed 1 is recorded. Seed 2 has nine faults to its six,
  and cuts MariaDB's power, which seed 1 never did. But it wipes no node, so it is no replacement, and seed 1 is back under `-Dtorture=all`. Neither cuts PostgreSQL's power; seed 12 and the benchmark's test do.
- **`FullDiskTest`** had come to unmount lazily, which succeeds with a file open. It demands a plain unmount again. Nodes are killed first, so neither form sees a node's own leak.
- **The checker's `Expected.delivered` and `tell_apart` mend real mistakes, and are as strict.** Deleting an absent row fires no trigger, and its token is still checked in the fence.
  A write counts for a new database of an old name only if no earlier copy can have been saved.
- **`were_lost_by_a_restore` is right to read the fence, but is looser than the promise.** It takes an update that was sent before the restore for one that was delivered, so it also excuses an entity that
  merely lagged just then. And it excuses any of that entity's updates until the resync ends, not only one unbroken run. Order, repeats and the final value and token are still checked.
- **The rule for a given-up update was not wrong: the document was.** On the ready-made table a trigger sees the previous value again, and the promise was narrowed to say so. The new rule demands exactly that row.
- The fixes for troublesome entities, rolling upgrades and overridden imports only added tests and fixtures. No assertion, limit or seed changed.

Since then, MariaDB's tables are no longer spared, and [both of those rules of the checker are strict](once-for-a-token.md#the-checkers).

## Adding a database split the shards

- **What:** the planner leaves a founding layout alone until the charter first changes, and a new database counted as a change. So a cluster with
  fewer shards than nodes began to split just after `database add` had returned, which voided a grant. Nothing was lost.
- **Found by:** `DatabasePasswordTest`, whose first commit was fenced.
- **Fix:** changes to the list of databases do not count.
- **Kept found by:** that test, which now also counts the shards.

## Thousands of locked rows held up every other entity

- **What:** once 512 updates had failed and none had passed, the database counted as down, and a courier takes up no new entities in an outage while it has 256 to probe with.
  Those beyond the 2,048 that can be set aside stayed in hand. So after a burst of 3,000 updates to locked rows, no other entity's update was offered until the rows were freed. Nothing was lost.
- **Found by:** a second reading of the code. The test of this case had no healthy entity in it.
- **Fix:** a database that answers is offered every new entity, up to the 20,000 that a courier keeps in hand.
- **Kept found by:** `StuckEntitiesTest.othersArriveAfterSoManyHaveFailedThatTheDatabaseSeemedDown`, with the mutant `failures-keep-others-out`.

## An update could be given up in a way that an older leader could not follow

- **What:** for the ready-made table, a given-up token now goes into a second table. A leader of format 4 does not look there, so in the middle of an upgrade it would have parked the entity's
  next update, with the alarm that the database had gone back in time.
- **Found by:** a second reading of the code. It was not run against the older version.
- **Fix:** giving up needs format 5.
- **Kept found by:** `FormatGateTest.noUpdateIsGivenUpWhileANodeOfFormatFourMayLead`.

## The simulator never split without reading the backlog

- **What:** the gate for formats set a split's `sheds_later` by the backlog's length alone, and so cleared it where the simulator had asked for it. No simulated backlog is long enough,
  so no seed ran the shedding. A node never asks, and was not affected.
- **Found by:** `SimulationTest`, which demands that every rare thing happens.
- **Fix:** the wish counts, if the cluster has reached the format.

## Two mutants no longer showed what they were planted for

- **What:** `serves-while-splitting` survived, because changes to the couriers had given its two seeds other runs. `lock-freed-before-durable` had been rewritten so that it woke two waiters,
  and failed for that reason instead of its own.
- **Found by:** a second reading of the tests that had changed, which ran these mutants.
- **Fix:** two more seeds, which were the only ones among 8,000 to show an old record, and a patch that frees the lock once, on acceptance.

## A parser's error passed for a failed disk

- **What:** the errors of protobuf, JSON and sockets are `IOException`s too, and any of those tripped the latch for failed disks. A bug that raised one would have made the replicas open anew again and again,
  where the node should have stopped.
- **Found by:** a second reading of the code.
- **Fix:** the innermost `IOException` decides, and must be one of Java's own for files.
- **Kept found by:** `FailureLatchTest`, with the mutant `parser-blames-disk`.

## A late copy of a given-up update took effect

- **What:** in the ready-made table, an update that followed the row's own token passed without a look at the given-up tokens. The update that was given up is just such a one. So a deposed leader's copy
  could write its data after the database had confirmed that token, or a later one, without it. The documents allow a copy only to land *first*.
- **Found by:** a second reading of the code.
- **Fix:** every batch looks, unless the table of given-up tokens is empty.
- **Kept found by:** `OnceTest.aLateCopyOfAnUpdateThatWasGivenUpHasNoEffect`, with the mutant `given-up-update-lands-late`.

## A child's only replica could be taken for empty

- **What:** after a crash just after a split, a child has only its first snapshot. A start looked for that at index 1, but after an override it lies further on. A child without another replica then kept its node from starting.
- **Found by:** a second reading of the code.
- **Fix:** any snapshot shows that the replica is not empty.
- **Kept found by:** `ChildTest.aSoleReplicaOpensAfterACrashJustAfterItsFounding`.

## A split on a busy machine failed a write with `NO_QUORUM`

- **What:** requests for a split's child were held for one second, and a relay then looked for a leader for three more. Both clocks ran while the child was still being founded, which takes
  about 50 ms on an idle machine. On a crowded one, three children were first served 4.7, 3.8 and 3.0 s after their parents, and a write was refused although every node was up. Nothing was lost.
- **Found by:** `AddedNodesTest.growsFromThreeToSixWithoutFailingAnUpdate`, with all modules tested side by side.
- **A wrong guess:** that starved nodes had stood aside again. The logs show no node that was sick.
- **Fix:** the second begins when the founding ends, and a request is held for eight at most. A relay that hears of a newer leader within reach sends it a copy, however late the news comes.
  Holding for eight seconds in any case would be simpler, but a leader that is cut off just after a split would then keep its callers for that long.
- **Kept found by:** `SlowSplitTest` and `RelayTest`, with the mutants `gap-ends-while-founding` and `late-news-of-leader-ignored`.

## Torture missed two mutants

- **What:** `fence-not-locked` and `dead-grant-believed` survived a run of all mutants on `eb984b9`. Each was checked only by torture, whose seed fixes the faults but not the timing.
  The first needs two couriers on one existing row at once, which [was always a matter of luck](audit-table.md). We found no change that hides it.
  The second needs a new call to join a Lock for a real grant. Since working ahead became the default, the new calls of torture's client processes ask for a preview, which that mutant does not trust.
- **Fix:** each mutant now names a test that forces the order. In `OnceTest` a deposed courier meets its successor's open transaction on a real server, and `StaleRecordTest` scripts the dead grant.
  Torture's client processes keep all their calls, and also look at their counters with `lockFirst`.
- **What failed:** with the default lease those looks still missed the mutant, probably because they share turns with writers, whose commit is fenced. With a lease of their own, of 200 ms, torture caught it.
  Each way was tried once, which gives no rate.
- **Kept found by:** `OnceTest.aDeposedCourierDoesNotOverwriteWhatItsSuccessorIsCommitting` and `StaleRecordTest.lateCallerThatChangesNothingOnADeadGrantRunsAgain`.

## The independent checker had become lenient in three places

- **What:** it allowed `UNKNOWN_PART`, and unknown parts without an `ETag`, in every run, but asked whether they were justified only in runs with real databases.
  Any warning with "write" or "sync" in it passed for a sick node's reason. Nothing would have noticed if all the large commits that load a sick disk had been refused.
- **Found by:** a second reading of its changes.
- **Fix:** a run without imports allows no unknown part, a sick node must also log that it is sick, and the trial fails if no large commit was saved.

## A client that read nothing could keep its stream for ever

- **What:** a stream was closed only when all streams together passed their budget. A client that left just a few megabytes unread was no longer read from, but kept them for as long as its connection lived.
- **Found by:** `GrpcStreamLimitsTest.aClientThatAsksForGigabytesAndReadsNothingLosesItsStream`, which waited in vain on a crowded machine. That run's log was not kept. We take it that the requests trickled in, as they had once before.
- **A wrong guess:** the first time, we blamed the test, and froze the node while the requests were sent. But gRPC sends in the background, and the test's name was right all along.
- **Fix:** a stream that is backed up, and takes nothing for 30 s, is closed. The test is unchanged.
- **Kept found by:** `StalledStreamTest`.

## A TypeScript call outlived its deadline

- **What:** Node's `fetch` holds its link to an `AbortSignal` weakly. After a garbage collection, an abort no longer ended the reading of a body. A call whose answer had stopped halfway then ignored its timeout and its signal for five minutes. Its outcome, *unknown*, was still true.
- **Found by:** "saves an update once when its answer stops halfway", in the sixth run of the client's suite.
- **Fix:** the body is read through a pipe that has the signal itself. The test is unchanged.
- **Kept found by:** `clients/typescript/test/abandoned.ts`, which forces a collection, and the mutant `typescript-body-ignores-signal`.

## A rate search and its report gave two lags

- **What:** a step of the search counted the lag of writes that were due after its warm-up, and the report that of writes which were acknowledged after it. A write that crossed the line could make them differ.
- **Found by:** `BenchCommandTest.aRateSearchEndsWithAHoldAndEveryStepIsChecked`, once, on a crowded machine: 102.5 against 103.4 ms. The cause is from reading the code.
- **Fix:** both go by the acknowledgement. The test is unchanged.

## An `Error` on the record writer's thread lost changes

- **What:** the writer caught exceptions, and its executor swallowed anything else. A fold reads files through direct memory, and the JVM does not exit when that runs out.
  The rest of that memtable was then never written, the next one took its place, and reads and snapshots went on with older records.
- **Found by:** a second reading of the record store. No run had met it.
- **Fix:** an `Error` fails the store, as an exception does. The memtables stay for readers, and no snapshot is made.
- **Kept found by:** `ReplacedPartsTest.anErrorOnTheWritersThreadFailsTheStoreAndLosesNoChange`, and the mutant `writer-error-swallowed`.

## The cleaner could copy one small file for ever

- **What:** a copy began with the emptiest file. If that was a small one, and the next held a record of nearly 8 MiB, the record did not fit, and the copy was again small and the emptiest.
  The cleaner wrote and synced it without end, and never got to fuller files or to pruning.
- **Found by:** the same reading.
- **Fix:** the file whose rows did not all fit goes first in the next copy, so each copy empties at least one file that was there before.
- **Kept found by:** `ReplacedPartsTest.aSmallFileDoesNotKeepTheCleanerFromRowsThatFillAFileAlone`, and the mutant `unfinished-file-waits`.

## A removed database's value could escape pruning

- **What:** when the changes to a large record merged, the new row took every part of the old ones, and its file was not among those to be pruned. No answer showed the value, but it stayed on the disk.
- **Found by:** the same reading.
- **Fix:** if the fold drops a database that the changes have, the whole record is written.
- **Kept found by:** `ReplacedPartsTest.changesThatMergeDoNotCarryAPrunedValueIntoANewFile`, and the mutant `merge-escapes-pruning`.

## The test of a lost packet could lose its own relay

- **What:** `StoreReadingTest.aLostFirstPacketCostsNoVerdict` failed once on a crowded machine, after the reader had tried to connect for 22 s. The test's relay took just one connection. Linux resends a first packet after 2 s,
  which is also when the reader gives that try up, so the one connection could be a dead one. That is from reading the code. The reader did what it should.
- **Fix:** the test was wrong. Its relay now takes every connection, once the same 1.5 s have passed, and its assertions are the same.

## MariaDB came back from a power loss with a torn page

- **What:** `./fencepost torture --seed 7 --seconds 120 --real-databases` was not clean once, at `a73715d`, on a machine with a load of 200. After a simulated power loss, MariaDB called a page of one table corrupt, and stayed down.
  Fencepost said so, and kept its queue. The verdict also named lost updates, since the checker settles unknown writes by the databases' histories, and that one could not be read. Three of those versions were looked up, and were on all three nodes.
- **Cause:** most likely MariaDB's own missing sync, which was traced above. The page had the log position 71,686 at its head and zeros at its end, so its first write was still unsynced.
  Yet MariaDB had written a checkpoint at 14,002,042, and its doublewrite buffer held nothing older than 20,066,741. Its `fil_space_t::flush_low` clears a file's need for a sync after the sync has ended,
  so a page that is written meanwhile waits for that file's next write, and this table seldom has one. That is from reading its source. This run's calls were not traced.
- **Fix:** none. The test is unchanged, and that seed was not run again.

## Two calls timed out under a load of 300 to 400

- **What:** in one run of the suite beside eight clusters, a call of `StoreCommandTest.crashesUnderLoadLoseNothingAnsweredAndLeaveNoFilesBehind` passed its 5 s, and one of `JdbcConformanceTest.aHostileValueIsKeptExactlyOrRejectedAndHarmsNoOther` lost its connection to MariaDB.
- **Cause:** a want of processors, by inference. The store's client gives a call 5 s, and MariaDB ends a transaction that waits 2 s for its node. A node repeats such a call, and these tests do not. The first failed in the same way in a later run, at a load of about 300.
- **Fix:** none. Their limits are unchanged. Run the suite on a machine that does nothing else.

## Two more failures in that run, and one of a mutant

- **What:** in `OperatorCommandsTest`, `database resume` gave up after its 10 s although every shard had a leader. In `WorkloadFaultsTest`, the node that was cut off as the leader caused a wait of only 147 ms.
- **Cause:** not established. Commands took about 15 s each to start and end at that load, and three runs of the first test with its failed calls printed had none. In the second, that node had probably just lost its lead.
- **Fix:** none. Their limits are unchanged.
- **The mutant** `child-passes-for-forgotten-one` once halted its test's process instead of failing its assertion. Applied by hand, it failed for the reason that it names.

## Checks that had become less strict

- **What:** besides [N900](bugs/N900-add-misses-a-log-of-statements-again.md), three checks let more pass than at `4063861`. The mutant `every-repeat-reads-deleted-keys` planted two defects, since its test no longer caught the first alone.
  Since N712, the case N640 let its second scene make up for a deletion that the first had left. And `lab/cases/run` gave every case the twelve minutes that only N590 needs.
- **Found by:** an independent check of the changes to existing tests.
- **Fix:** the mutant plants one defect again, and its test takes away the right to read the deleted keys. N640 demands the deletion in its first scene. The other cases have ten minutes again.
  The test of N643 now also demands that a resync without `--only-fence-lost` lists the row and exits 3.

## The case N860 on an overloaded machine

- **What:** it once said `BUG` with its fix, at a load of 300 on 32 cores.
- **Cause:** probably its minute, which must hold all the moves of two replacements. In a traced run at a load of 200, the dead node was declared gone at once, and the moves went on steadily for 64 s.
- **Fix:** none. Its limit is unchanged. Run it on cores that do nothing else.

## The mutant `any-node-answers-the-guard` fails its test in two ways

- **What:** in two of three runs, its test failed by waiting a minute for the replica to wait for the silent node alone, and not with the words that the mutant names. `./fencepost mutants` then counts it as not caught.
- **Cause:** not traced. With that defect the replica no longer waits for the silent node, and whether it then goes on or waits for something else seems to be a race. Without it, the test passed twelve times of twelve under load.
- **Fix:** none. The test and the mutant are unchanged.
