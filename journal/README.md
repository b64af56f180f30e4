# Journal

One file for each key decision: what the problem was, every option tried with its numbers, why one
was chosen, what failed, and what we guessed wrong. Every figure was measured, unless the text says
that it is arithmetic or somebody else's.

| decision | in one line |
| --- | --- |
| [The job and the target](job-and-target.md) | One patient update, 40,000 times a second. The best existing choice stops at 24,400 |
| [Fencing tokens](fencing-tokens.md) | Rising tokens are not enough: the grant carries the record, and only a saved commit frees the lock |
| [Asynchronous apply](asynchronous-apply.md) | A durable queue for each database, and writes that name their predecessor |
| [The engine](engine.md) | SOFAJRaft, of four libraries. The favourite gave stale reads |
| [One engine](one-engine.md) | SOFAJRaft is deleted without a gate. The upgrade stops all nodes, and a failed start leaves the folder to the earlier version |
| [One queue of tests](test-queue.md) | Each class runs on cores of its own, longest first |
| [A Raft of our own](own-raft.md) | Pure consensus with the guard as a state of it, one log with one sync, and the eight bugs that seeds and scenes found before any node ran it |
| [The new engine's network](transport.md) | One beat with receipts proves both directions of every connection. Heirs stand in the charter's order, so a lost node's shards spread evenly |
| [The one log's files, and the conversion](conversion.md) | One note tells a restart from an old copy. An old folder is converted behind its stamp, and survives a power cut at any point |
| [Running our own Raft in a node](hosting-raft.md) | Where a real host must differ from the simulator's: guarded founders, slow loads and copies, marks and damage |
| [An override begins a new history](histories.md) | Seal, copy and found anew, for each group that has no leader, and why the charter's version still jumps |
| [How many shards](many-shards.md) | Eight or more leaders for each node, on a ring, so that a node has eight peers and each takes an equal share of its load |
| [The restart guard](restart-guard.md) | An old disk loses acknowledged writes in plain Raft, so every start distrusts the disk |
| [Evidence outside the disks](evidence-outside-the-disks.md) | A note in the kernel's memory vouches for a disk or shows that it is old, and a peer's echo shows a reverted machine |
| [Backup and restore](backup.md) | A leader lends a snapshot apart from its log's. A restore is a new founding, and doubts each part until its row is seen not to be ahead |
| [What old disks can hide](what-old-disks-can-hide.md) | Doubt is the default after a reboot, an absence and an override. Four cases remain, which nobody could notice |
| [The databases' marks](marks.md) | Each database keeps a mark of every shard, written before each batch. Old disks wait, and a usual failover asks nobody |
| [The guard when members change](membership-safety.md) | Rules for moves and splits, checked in a model before they are built. It found a floor that nobody electable could reach |
| [The replication adapter](replication-adapter.md) | Where SOFAJRaft was not enough, and a deadlock that kept a woken node deaf for 15 s |
| [The log's files](log-files.md) | Zeroed, recycled segments halve a sync, and recovery tells a torn tail from damage |
| [Thread hops](thread-hops.md) | Plain sockets: a confirmation takes a fifth of the time and a commit half. A restarted node is still slow to lead |
| [Round trips](round-trips.md) | A loaded round trip takes three times an idle one. A lock's hand-over is a tenth shorter, and the target is still missed |
| [Coming back](lost-leader.md) | TCP's back-off cost a hand-back 5 s; wires now beat. A restarted node warms up before it leads. Where the time goes in a failover at the peak |
| [The wire](wire.md) | gRPC for any language; plain frames and fewer threads save the Java client and the nodes two cores of seven |
| [Founding](founding.md) | Two steps, so that an empty disk is never taken for a founder, nor a founder for an empty disk |
| [Forwarding](forwarding.md) | A frozen leader is given up when its successor is known, not after a time-out |
| [Placement](placement.md) | The charter is the whole state, and the planner a function of it. It waits for the best move, and so copies only what new nodes hold |
| [The list of databases](database-list.md) | A new list is a new reign, so nothing changes under a leader. Removal closes first, because an empty queue can fill again |
| [Upgrades](upgrades.md) | The charter remembers the format that all nodes have been seen to read, so a dead node blocks an upgrade but nothing after it |
| [Passwords and hosts](connection-policy.md) | A description could send any file to any host. The node's own file now decides, and the drivers had more ways out than the one that was found |
| [Verify and resync](resync.md) | The queue tells behind from lagging exactly, if things are read in the order in which an update passes them. The command keeps the place |
| [Importing](import.md) | A row is current for as long as its record has no part, so requests wait in front of the locks. Nine million rows in half a minute |
| [Rows that were never adopted](unadopted-rows.md) | `previous = 0` cannot tell a new entity from an adopted one, so the leader marks first updates. After an override, only the databases know how far tokens had come |
| [Reading a department's own tables](reading-statements.md) | `read` and `keys`, what the fence tells without them, and a founding that looks first |
| [One parser for typed JSON](typed-json.md) | Why the options lost what followed a stray brace, and what strictness cost |
| [Unknown parts](unknown-parts.md) | A third answer beside present and absent, so that an importing database that is away stops nobody who can do without it |
| [What the marks and the digests cost](cost-of-the-repairs.md) | 10 ms of lag with stand-ins, and at least twice the lag on PostgreSQL |
| [Pipelines to real tables](pipelines.md) | 5 to 15 round trips for a batch, and most of that lag won back |
| [Status that was false](false-status.md) | A node probes quiet databases, reports real waits and standing queues, and no longer ages a backlog with each reign |
| [What a new engine must not get wrong](engine-acceptance.md) | The defects that the mutants of replication and storage plant, and the test that catches each on our own engine |
| [Torture on our own engine](engine-torture.md) | Every run for the gate, and the causes of those that failed |
| [Where the tests of the JRaft adapter went](ported-tests.md) | Which test now tells each story, and which tested only a work-around |
| [Following shards](following.md) | A map that only grows, and clients that need the charter only for addresses |
| [The stand-in store](stand-in-store.md) | RocksDB with one committing thread, tuned for 28 copies on one disk |
| [Writing to SQL databases](jdbc.md) | Lock, judge, write: slower than one conditional statement, but right for first rows. MariaDB shows a commit before it is synced |
| [Sessions, poolers and calls that were given up](sessions.md) | Settings travel with each transaction, at no round trip. A closed connection counts until its server has ended it |
| [Keeping every column's value](column-types.md) | Only types that are known to work, and each row is read back, since even strict servers round without an error |
| [Once for each token](once-for-a-token.md) | Resync, giving up and a lost fence table could each repeat an effect. The checker had come to demand one of them |
| [The example](example.md) | How a repeat is known, why a table cannot have both locks, and what `verify` misses |
| [Real processes](real-processes.md) | Tests kill what operators run, and the obvious test of the main rule would have proved nothing |
| [The history checker](history-checker.md) | Tokens give the order and the databases settle unknown writes, so tens of millions of operations need no search |
| [Measuring across machines](measuring-across-machines.md) | Merged histories on followed clocks, a rate search that first measured the warm-up, and what the generator costs |
| [Checking on many machines](checking-on-many-machines.md) | A verdict on 175 million operations, divided by entity; a database in several stores; what `growth.json` needs |
| [The alternatives](peers.md) | PostgreSQL, ZooKeeper and etcd on the same workload, each in two round trips, with doubts settled in their favour |
| [The simulator](simulator.md) | The production core under seeded faults, a thousand runs a second, and planted defects to show that the checks can fail |
| [Fault injection](fault-injection.md) | A preloaded library that really loses unsynced writes, and relays for the network. No root, and no switches in the product |
| [Judging real databases](audit-table.md) | A trigger keeps the history, and a lock on its table holds deliveries in mid-transaction. The first rival couriers proved nothing |
| [Overload](overload.md) | Begun work goes first, and clients send what a shard serves. Refusing at the node alone was not enough. Behind a full network they send paced volleys, which beat a write tick |
| [The first measurement of growth](first-growth.md) | With 6,000 clients, 24 nodes collapsed under what 34 clients sent with ease |
| [Stale answers](stale-answers.md) | An update that writes nothing is a read. The order of the client's own requests, a saved commit or one read proves its record fresh: from 103 stale answers in 200 freezes to none |
| [The TypeScript client](typescript-client.md) | Each call has requests of its own, so it is fresh without proofs. Pings tell a frozen node from a long wait, and numbers keep their digits |
| [The Python client](python-client.md) | Calls block, while a thread of the client's own renews leases and watches the nodes |
| [Shared grants](shared-grants.md) | A client runs its waiting callers under one grant: five times the updates on one entity, with the lock still held until they are durable |
| [A ruler that can be trusted](ruler.md) | Reports say how much the host stole, and two variants take turns inside one run |
| [Working ahead](working-ahead.md) | Functions run on a preview. The slowest 1% wait a third less, and a convoy goes three to four times as fast; slow functions pay for it |
| [Looking for slack](slack.md) | Much of the work is for each wake-up. Wider rounds and putting begun work first helped; taking hand-overs away did not |
| [Cores for the urgent threads](pinning.md) | Linux woke them on busy cores. Pinning halves the tail or better; a shared log and more leaders gained nothing |
| [Receipts](receipts.md) | Keys that begin with their age, so that 24 million expire by three deletions and no clock |
| [A budget for receipts](receipt-budget.md) | Counted in replay, refused by the leader, and one budget for each kind, so that a day of keys keeps no other patch out |
| [Requests that stopped nodes](request-limits.md) | One was reported, and a search found six more. A size limit on text says little about memory |
| [The baseline](baseline.md) | Commit `311a27f` held half the peak, and collapsed under the whole |
| [The state's layout](state-layout.md) | Sorting records that are only read by key was most of the shard's work. Appended files instead |
| [Only what changed](record-changes.md) | Replay wrote every record whole. Short chains of changes halve its processor time, and write under a third of the bytes |
| [Fitting a small disk](disk-room.md) | Cleaning takes room before it gives any. Trading work for room as the disk filled made the peak fit, but not at speed |
| [Records at a fixed slack](fixed-slack.md) | The cleaner drops replaced values, and a tight disk causes no more writes. Pointing into the log saved too little |
| [Hundreds of stores on one node](shared-stores.md) | Stores share threads, memory and one pace of writing, and hold replay back instead of waiting |
| [Records outside the heap](record-cache.md) | The index and a cache share one budget. Reads, allocation and cleaning got cheaper, and small records write no less |
| [Sick disks](sick-disks.md) | A node that is stuck or short of room falls silent if the others can do better, and one whose disk has failed opens its replicas anew |
| [Splitting a shard's files](splits.md) | Hard links and an index sliced by range divide 3 million records in 50 ms. Waiting for the cleaner before a move gained nothing |
| [Splitting with a backlog](split-backlog.md) | A split waited for a database, and a dead node's replacement for the split. Both halves now keep the backlog, and shed it afterwards |
| [Overrides across splits](overridden-splits.md) | A log that has lost a split must neither keep its child's keys nor make a second child that passes for the first |
| [Growing under the peak](moving.md) | The cleaners and six shards on three nodes did the harm, not the copies. Whole shards now move before they split |
| [The collector](collector.md) | Shenandoah, a touched heap, and fewer threads to wake |
| [Finding the stalls](quiet-disk.md) | Deleted files and bursts of writing held up the log, and two API loops were too few |
| [A busy entity among slow callers](busy-entity.md) | Its rate hangs on the round trip, and not on the commit. Letting others pass reruns was undone |
| [The convoy](convoy.md) | 5,000 writers go eight times as fast as ten, but a hand-over beside the peak is still too slow |
| [Updates that get stuck](stuck-updates.md) | The target names the one write that fails, and the courier retries it apart. A batch waits for one locked row, and finds the rest without waiting |
| [The backlog](backlog.md) | By entity, not a single line: fresh updates arrive in a tenth of a second instead of seconds, at a price |
| [The order of commits](commit-order.md) | No retry frees a patient whose bed a later one has taken. So any courier merges all shards' updates, for a table with such a key |
| [Witnesses, and giving up](witness.md) | One remembered write misses a restore under traffic. The last of each quarter second, kept until it is read back, does not |
| [Repairs that drop nothing](repairs.md) | A resync passed over seven times as many charges as the failover had lost. It now delivers all that is queued, and logs each loss before it writes |
| [Rows that someone else changed](changed-rows.md) | A hash for each column in the fence, and the replaced part where there is none yet, for two to four more statements in a batch |
| [Events](events.md) | The record keeps only a token, as a part of its own. A repair carries the events that it goes past, and they travel in messages that older readers refuse |
| [Waiting for delivery](waiting.md) | A request of its own after the write, so that no wait puts a saved write in doubt. It goes by the replayed queue |
| [Gathering deliveries](gathering.md) | A node's couriers keep one beat by the wall clock, and their marks, batches and reads share calls. Idle couriers rest |
| [Shards on a few loops](loops.md) | 384 shards need no more threads than 24, and idle about as cheaply. The cold start was slower than JRaft's, and light load costs as much |
| [The cold start and the tail](cold-start.md) | The stores starved the compilers, until busy shards gathered for longer. Our engine's p99 is now level with JRaft's, and no better |
| [Earlier figures](earlier-figures.md) | Ten minutes of the peak, separate machines, faults, 24 nodes and the alternatives, all on JRaft |
| [Workload keys](workload-keys.md) | Relays add distances, and a mapped table is judged without tokens. The first figures with events and a mapped table miss their aims |
| [Who is fit to lead](fitness.md) | What is slow at most nodes lengthens the time-outs, and what is slow at one costs it the lead. Crowded cores fooled the first judge |
| [The first try at the engine's gate](gate.md) | Each part that ran found a fault that the others had missed. Too much had not run, so the engine stays off |
| [The tail of a long run](long-tail.md) | What was tried and found. Its changes are not released |
| [The short run's tail](short-tail.md) | What was tried and found. Its changes are not released |
| [The engine on separate machines](engine-on-separate-machines.md) | What was tried and found. Its changes are not released |
| [Histories and rights](rights.md) | What was tried and found. Its changes are not released |
| [The promise check at the gate's second try](second-check.md) | What was tried and found. Its changes are not released |
| [The release archive](release.md) | One launcher, a build named by its sources, and only as much of the lab as `cluster up` needs |
| [The independent check](independent-check.md) | A checker written from the documents alone, on separate machines, and what it found |
| [The independent trials](independent-trials.md) | The same checker on Java callers, previews, sick disks, stuck rows and unknown parts |
| [The tests that changed](changed-tests.md) | Every test and check that lost a line since commit cffc0f2, read by someone who wrote none of them |
| [The console](console.md) | 400 samples a second give rates, waits and the busiest entities at any load. Keys stay out of the advice, and other sites out of the API |
| [Bugs](bugs.md) | Each one that a fault test found: how, its fix, and what keeps it found |
| [Silent voters, and five replicas](voters.md) | Leaders suspend one voter at most, placement replaces it, and four of five go on after a power cut |
| [A batch has the effects of its updates one after another](batches-in-succession.md) | A batch has the effects that its updates would have one after another |
| [Updates that the fence cannot decide](undecided-updates.md) | An update that may have arrived before its fence went back waits for an operator |
| [Repairs that hold only for the row that was read](conditional-repairs.md) | A repair replaces only what it has read, shown and may replace |
| [Repairs that deliver nothing](repairs-through-the-courier.md) | A repair sets a state and leaves a note, and the courier delivers what is queued |
| [A department's SQL runs under its own settings](department-settings.md) | A department's SQL runs under its own settings |
| [What became of an update](fates.md) | What became of each update is recorded, and every wait asks the database |
| [Nothing overtakes a valid update](no-overtaking.md) | A lock holds back all that may be tied to it, and only the target can tell what is |
| [The commit clock](commit-clock.md) | Monotonic clocks that follow the fastest, and a wait for the rest of their uncertainty |
| [Keep the order unless it is shown not to matter](order-unless-shown.md) | A database is ordered unless that is shown not to matter |
| [Times in which no database is marked](unmarked-times.md) | Idle shards mark too. Disks that stopped in an unmarked time wait for an operator's word, and an ordinary power cut does not |
| [Overload that lasted](collapse.md) | Three loops kept an overloaded cluster down, and what removing each gains |
| [Damage in one replica](damage-in-one-replica.md) | It costs that replica, and not its node |
| [Carrying entries forward](carrying-entries-forward.md) | A shard without a leader no longer holds the log back |
| [Code that cuts values](code-that-cuts-values.md) | MariaDB's stored code runs only if it is strict and readable, or declared trusted |
| [Hidden time-outs](hidden-time-outs.md) | No answer is believed that took as long as a wait for a lock |
| [Refusing at the commit](refusing-at-the-commit.md) | A value is checked against columns that were read a second ago |
| [Guarding own statements](guarding-own-statements.md) | `read` runs before and after each write |
| [Checks that changed with the one engine](checks-with-one-engine.md) | An independent review of each, and the five that it found weaker |
| [The one engine at the peak](one-engine-at-the-peak.md) | As fast as SOFAJRaft with 12 to 15% more processor time, and worse while a node returns |
| [Where the time goes](where-the-time-goes.md) | The main job at full size on separate machines, beside its limits |
| [Looking for slack on separate machines](slack-on-separate-machines.md) | The profile at full size, twelve nodes, three sites, and the trials that lost |
| [The number of shards](number-of-shards.md) | Three nodes have six, by the peak and by the loss of a node |
| [What an update costs the nodes](cost-of-an-update.md) | Where an update's processor time goes, and what each change gained |
| [A shorter beat for busy databases](delivery-beat.md) | A very busy database gets its batches sooner |
| [A node's return, and work that uses only spare time](spare-time.md) | Why a node's return stalled the others, and how background work is paced |
| [Slow nodes must stay a minority](no-room-to-move.md) | Shards stay where they are while most nodes are slow |
| [The lean transaction](lean-transaction.md) | Fewer statements for each update |
| [Lanes](lanes.md) | What is tied to nothing goes side by side |
| [The merger's rounds](merger-rounds.md) | Large ordered batches, gathered while the last is written |
| [A backlog by the time of its commits](backlog-by-time.md) | An index that spares an ordered backlog its scans |
| [Keeping confirmed updates](kept-updates.md) | Files of their own, and what they cost |
| [Rewinding a database](rewind.md) | Lost updates go back into the queue, unasked only after a proven fail-over |
| [Measuring delivery into a department's schema](department-ruler.md) | Valid histories and a verdict for real tables |
| [Measuring a collapse](stress-ruler.md) | Limits as shares of the measured capacity |
| [The check with two engines](promise-check-with-two-engines.md) | What each promise's check gave before the switch |
| [Writing an update once](one-copy.md) | What reaches the disk, and why kept updates point into the log |
| [Records go to the disk behind their writers](write-back.md) | A slow sync no longer stops a leader |
| [What the slow tenths of a second meet](stalls.md) | The collector's pauses on one machine, and the disk's throttle on another |
| [The figures of format 9](figures-of-format-9.md) | The peak in turn with two earlier versions, the faults, real tables and PostgreSQL, from one commit |
| [One exchange for an update](one-exchange.md) | A client seldom knows the latest version, so an update keeps two exchanges |
| [Clients among the loops](clients-among-the-loops.md) | The loops that lead get fewer connections |
| [What each interface costs](interfaces.md) | Java, HTTP, Python and TypeScript, on small and large records |
| [What a restart waits for](restart.md) | Dials, classes and replay, and the queue after an outage |
| [A start at the peak](start-at-the-peak.md) | Its phases, before and after. Leaders replay first, and the 6 s are still missed by a little |
| [A node that returns to an overloaded leader](return-under-load.md) | Catching up is paced by bytes, and what the faults at the peak gave |
| [Clients times shards](many-nodes.md) | What grows with clients and shards |
| [Twelve nodes on separate machines](twelve-machines.md) | They answer 186,000 of 200,000 a second, and their loops are full |
| [Declare, and do not guess](declared-ties.md) | The catalogue and four declarations replace the search through SQL |
| [Child rows](child-rows.md) | Each column of a child table is one more column of the entity's row |
| [A small update beside a large part](only.md) | A caller names the parts that it wants |
| [Callers, actors and the access log](callers.md) | Each update carries who made it, and when |
| [The history database](history-database.md) | One database gets every update |
| [Listing, deleting, and a port for probes](listing.md) | Three small additions to the API |
| [Erasing an entity](erasure.md) | Every file of one moment is replaced, and none is looked into |
| [A manual that can be read](manual.md) | Pages by task, with the fine print beside the modules |
| [What the fixes cost](costs-of-the-fixes.md) | What each fix up to format 8 cost its users |
| [The last check of the promises](promise-check-of-format-9.md) | What each promise's check gave after the switch |
| [A ward at the peak](ward-at-the-peak.md) | Where a real table's time goes, and why it misses the lag and the catch-up |
| [Tied updates beside the lanes](tied-beside-lanes.md) | The fence shows what is tied before any row is locked. On separate machines the ward still misses its lag |
| [Import and verify](import-and-verify.md) | Their rates on narrow and wide tables |
| [All cases on one commit](all-cases.md) | What they said, and which no longer reach their state |
| [Format 10](format-10.md) | One stop of all nodes, since an old replica would drop what the new one logs |
| [No interleaving](no-interleaving.md) | A declaration may reorder entities, but updates that run a department's code share no statement |
| [Applied means run](applied-means-run.md) | An update counts only if this very transaction ran it to its end, on the row that was expected |
| [One barrier](barrier.md) | A tied update commits only in a transaction that sees the confirmed updates before it |
| [A second copy of each token](second-copy-of-tokens.md) | It shows a fence that went back without its data |
| [Kept updates as a log](kept-as-a-log.md) | They age only while their database takes writes, and the last minute is pinned |
| [A rewind before a repair](rewind-before-repair.md) | No repair makes a loss final that a rewind could heal |
| [What a resync answers for](what-a-resync-answers.md) | Only the losses from before its logged beginning |
| [The proof of a fail-over](proof-of-a-fail-over.md) | The new server says that it was a standby, on PostgreSQL and MariaDB |
| [A rewind in slices](rewind-in-slices.md) | A large rewind holds a bounded part of its entities at a time |
| [Slow or cut](slow-or-cut.md) | A leader moves only for a fault that most of its peers lack |
| [The costs of format 10](costs-of-format-10.md) | The peak's tail lost nothing. The ward's loss has yet to be measured |
| [The ward without shared statements](ward-without-sharing.md) | Fewer round trips and less work for the server, and what still stands in the way |
| [Leads in format 10](leads-of-format-10.md) | What reading has suggested, and nobody has tried |
| [The bugs, one by one](bugs/README.md) | A file for each bug that the reviews and the independent checks found |

The experiments behind the first decisions are kept in the history, with their raw output:

    git worktree add ../experiments f5bc3f7    # then see ../experiments/journal/spikes
