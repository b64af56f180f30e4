# The restart guard and confirmations when members change

Sections 1 to 7 were written and model-checked first. [What was built](#what-was-built) says where each is in the code, and where
the code had to differ. Each name in `code` at the end of a rule is a line of [`models/rules.pml`](../lab/models/rules.pml), and
`lab/models/check NAME` tells the story that goes wrong without it.

## The problem

[The guard](restart-guard.md) works because a restarted replica asks everyone to whom it may have promised something.
With moves, its disk no longer says who that is: the disk may name old members, or nobody. Those it names may have deleted
their data, or be gone for good. The placement group cannot be asked, since shards must restart without it. And a
confirmation counts a majority, so it must know of what.

## Words

- A **configuration** is one of SOFAJRaft's configuration entries, or the one in a snapshot. It **names** its voters, of both
  halves if it is joint, and its learners. A snapshot's configuration has the snapshot's index.
- A replica's **settled index** is that of its latest snapshot, which is committed and survives a restart. It is 0 with none.
- A replica is **idle** if it has a log, is no voter in its own latest configuration, and does not lead.

The assumption stays the same: no disk comes back old while another of the shard's is old or lost.

## 1. Moving a replica from A to D

One move or split of a shard at a time. Each step can be repeated after a crash.

1. `addLearners(D)`, and wait until that is committed. Never give `changePeers` a node that is not a learner yet: it could
   then stand, and get a vote, while the voters who are asked have never heard of it. `learner_first`
2. Wait until D's own answer (section 2) names D, and no longer says `lost_disk`.
3. If A leads, transfer leadership. Then `changePeers` to the new voters, with no learner.
4. Every replica asks for a snapshot when it replays a configuration whose members differ from its snapshot's. The move is
   finished once all the new voters' settled indexes have reached the final configuration. **Only then may A be switched off
   for good** without making restarts wait for it. If A is dead already, that is the usual price until then.

A move is abandoned by `removeLearners(D)` and step 4. A node's name is never given to another node.

**A leader that is not in the new half of its configuration begins no reign**, so it proposes and confirms nothing. It can only
have been elected in mid-move, and SOFAJRaft then finishes the change and makes it step down. It does lead for a moment after its
removal is committed, when nobody asks it any more. `leaving_leader_serves_nothing`

## 2. Answers

Every node answers `LEARN_MARK` for any group, from any node of the cluster, member or not.

| field | a replica, even while it waits | a tombstone | nothing: never added, or emptied |
| --- | --- | --- | --- |
| term, log term, log index | as today: synced, and covering memory | `settled_term`, twice, and `settled_index` | 0 |
| `lost_disk` | as today | true | true |
| `settled_index`, `settled_term` | its snapshot's last entry | as stored | 0 |
| `members`: name, address, `named_at`, `voter_at` | from the snapshot's configuration and **every one after it in the log**, committed or not | as stored | none |
| `idle` | see above | false | false |

`named_at` is the highest index of those configurations that names the node, and `voter_at` the highest that names it as a
voter. A founded replica with no snapshot counts its founding members as a configuration at index 1. Read the
configurations after the mark, and the snapshot together with them, so that they cover all of the mark's log.
`answers_name_members`, `name_uncommitted_members`, `only_committed_settles`

## 3. Whom a restarted replica asks

It starts with its own answer, and keeps, over all answers since this start: the highest `settled_index`, **S**, and each node's highest
`named_at` and `voter_at`. **It must hear every node whose `named_at` is at least S**, learners too. That set changes as answers
arrive. A node that falls out of it is not waited for. `ask_learners`, `settled_ends_asking`

While it waits it asks again, those who have answered too, because a later snapshot may release it from a silent node. If nobody
is named yet, or someone is silent, it also asks the other nodes that it knows of, from any source. Those are only hints: an extra
answer counts like any other, and can do no harm.

When all of the set have answered:

| | |
| --- | --- |
| the set is empty | Keep asking |
| it is not in the set | It was removed (section 5), or never added |
| its disk is lost, and so are those of two or more nodes whose `voter_at` is at least S, counting itself if it is one | Keep asking, as today. Learners do not count |
| otherwise | The floor is the highest term and best log of all answers, and binds it as today |

*Why that is enough.* Configurations up to S are committed, and a voter that they removed can never again be elected, and serves
nothing. After S, a node can stand only once an earlier configuration that names it as a learner is committed. That one is on two of the
voters before it, so on one that is asked and has not forgotten. By induction, everyone who could have had a promise is found.

A node with no replica starts one, empty and with `REBUILDING`, when a hint says that it should have one: placement, a question, or a
leader's message. It runs this same guard first, so a joining learner is no special case. Its SOFAJRaft configuration starts **empty**,
never from the charter or from placement. Until it has its floor it answers with its tombstone, if it has one. If it turns out not to be named, it drops the empty replica and keeps any tombstone.

## 4. Two rules that keep elections possible

**A review leaves out the logs of idle nodes.** The best log may be held only by a learner, or by a voter whose last entry removes
it. Neither can stand, so a floor taken from it can block every election. A review (rule 4 of the guard) ignores the log, though not the term or
the names, of a node that says `idle` **and also said so in this replica's previous complete round**. The first floor ignores nothing. With only
one round, a leader could commit and step down between two answers. `review_skips_idle_logs`, `idle_before_the_round`

**Pre-votes go to strangers too.** SOFAJRaft's `handlePreVoteRequest` refuses a candidate that is no voter in the replica's own
configuration, which an empty or lagging replica may not have. `GuardedNode` must answer those itself: grant if the guard allows, no leader was
heard lately, and neither the candidate's term nor its log is behind its own. Real votes have no such check. `pre_vote_for_strangers`

## 5. Deleting a removed replica

A replica without a leader asks as in section 3 every few seconds, which is how it learns of its removal. It may delete its data once some answer
has a `settled_index` S, and **neither that answer nor its own names it at or after S**. A configuration that is merely in a log is not enough, nor is the word
of placement. `delete_only_when_settled`

In this order: stop the replica; check its own log once more; sync a **tombstone** that holds that answer's `settled_index`, `settled_term` and `members`; delete the
rest. A start that finds both finishes the deletion. The tombstone is kept until a new replica of the group has its floor here. It sends an old disk on
to the present members. Without it, an old disk and a replica that slept through the move would go on as a second shard. Its mark is that
settled entry, so that whoever is released from asking the old members also takes their removal into its floor. `tombstone`, `tombstone_has_a_mark`

## 6. Confirmations

- Only a replica that has its floor says yes, and as today only if its stored term is the leader's, and not below the floor. A tombstone, or a node
  with nothing, never does. It need not find the leader in its own configuration. `absent_confirms_nothing`
- A round needs a majority of **each** set of voters in force when it begins. Learners do not count. `confirm_with_old_voters_too`,
  `confirm_with_new_voters_too`, `confirm_with_voters_only`
- The sets are those of the leader's *latest* configuration, not its latest replayed one. To know that without SOFAJRaft's lock, keep them in a volatile
  field. Set it to both halves when the reign begins. Add the new voters **before** calling `changePeers`. Drop the old ones when
  `onConfigurationCommitted` reports the new. If `changePeers` fails, end the reign. Counting a set for too long is always safe.

A deposed leader with an old configuration needs no rule of its own. Whoever replaced that configuration, or was elected under it, first
had a majority of it store a later term. Those nodes refuse, or have forgotten and are held by their floors, or are tombstones.

## 7. Splits

The split record lists the child's voters. They are the parent's, which must have no learner and no joint configuration. A record that finds any other
configuration in force at its own index splits nothing, and placement asks again. Only those nodes found the
child on replay, as a snapshot at index 1 ([far higher after an override](overridden-splits.md)), and durably before the parent's snapshot passes the record.

| on replaying the record | |
| --- | --- |
| the node has a replica or tombstone of the child | Do nothing to it. `never_found_over_a_replica` |
| the record's index is **above** the log index of the first floor that the parent took at this start | Found the child, **with no guard**: it has the origin for its floor. `first_founding_needs_no_guard` |
| otherwise, or if the parent's guard was overridden and the record is [from before that](bugs/N646-split-after-an-override.md) | Found it, and run the guard, as on any old disk. It has `REBUILDING` if the parent had at this start. `guard_when_founding_again` |

If this node had replayed the record before this start, the record was committed, and so is within the parent's floor. A record above the floor is
therefore met for the first time, and a split needs no word from a node that is down. Replay that runs before the parent has a floor falls under the last row. A node
that skips the record, by taking a later snapshot of the parent, starts an empty replica of the child as in section 3. That one has no `REBUILDING` if the node
first heard of the child while it ran on this disk, since it has then [lost nothing](bugs.md#a-node-that-missed-a-split-counted-as-a-lost-disk). A token skip that the parent still owes is owed by the child too.

## What was built

All of it is in `io.fencepost.node.replication`, and a search for a rule's name finds its code.

| section | code | tests |
| --- | --- | --- |
| 1. Moves | `MovePlan` chooses a step from the configuration and fresh answers alone, and `Mover` takes it. `CopyPace` paces the copy | `MoveTest` |
| 2. Answers | `Answers`, `Configurations` | `MovedGuardTest` |
| 3. Whom to ask | `Survey`, `RestartGuard`, `Inquiry` | `RestartGuardTest`, `MovedGuardTest` |
| 4. Elections | `RestartGuard`, `GuardedNode` | `RestartGuardTest`, `MoveTest` |
| 5. Deleting | `Removal`, `Tombstone` | `MovedGuardTest`, mutant `no-tombstone` |
| 6. Confirmations | `Quorums`, `Confirmation` | `MovedGuardTest`, `QuorumsTest`, mutant `confirmed-by-old-voters` |
| 7. Splits | `Child`, `Replica.hasOnlyVotersAt` | `ChildTest`, `ReshapeTest`, mutant `child-founded-unguarded` |

### Where it differs from the rules above

| difference | why |
| --- | --- |
| **A leaving voter that has been silent for 5 s is removed first**, if all that stay keep up, and the learner promoted afterwards | The learner's guard must hear every voter, so by the rules above a dead one could never be replaced. With it dead, both others are needed anyway. The price: if it comes back meanwhile, the shard has two voters until the learner is ready. A voter that stays must be up for a move to finish. The clock only chooses between two orders, and the model holds in both |
| A node that the leader cannot reach is not made a learner | Every restart would wait for it |
| A sole voter that leaves stays until its successor votes | It has nobody to hand over to before |
| A node with nothing does not answer. A question from someone who waits for it makes it open an empty replica, which does | It cannot tell nothing from a folder that is not open yet, and a false "nothing" hides promises |
| An empty replica that the charter names is kept, though no log names it yet | It would be dropped and opened again until the leader had added it |
| Answers name addresses, not names | SOFAJRaft's log has only those. A new node at an old address is then a member with a lost disk, which is safe |
| A learner is promoted once its log holds the leader's configuration, and it keeps up | That its answer names it may stem from an earlier stay, which it is about to delete |
| A `changePeers` that is known not to have reached the log leaves the reign alone | Ending it would void every grant for nothing. After any other failure the leader has stepped down |
| A founder keeps its founding members in its `FOUNDER` file | The charter may have moved on by the time it restarts |

A child is prepared in a folder beside its own, and renamed. Half a child would pass for a replica and never be founded again, and one power cut
could do that to all three. The parent's leader then asks every 5 ms whether a majority has founded it, and stands at once: standing sooner
would cost an election time-out.

A learner fetches and syncs 512 KiB at a time, [at a set rate](moving.md). A voter that rebuilds fetches and syncs 1 MiB
with no pause. One node sends and receives 250 MiB/s at most. What this does to the logs' syncs has not been measured by itself.

### What SOFAJRaft 1.4.1 does instead

| trap | found by | remedy |
| --- | --- | --- |
| `changePeers` throws if a new voter is a learner | The first test of a move. We had read that method and missed it | `EngineFields` hides the learner during the call. Removing it first, the usual advice, breaks `learner_first` |
| A learner's stream is kept when it is promoted, and its acknowledgements never count | Reading | The stream is stopped first |
| The wait for a new voter to catch up can miss the only answer in a quiet group | Reading | It is ended after 1 s, and the step repeated |
| A replica that starts as a learner never gets an election timer | Reading | `EngineFields` starts it |
| A sole voter elects itself inside `init`, and sends nothing that the guard could hold back. Its disk may be from before its learner voted | Reading | `VoteFile` reports its own vote as not stored |

That last remedy used up a term at every try, which kept the forgotten voter from being elected: the test of it took 31 s. With the timer held back as well, it takes 8 s.

## Options

| option | what goes wrong |
| --- | --- |
| Ask the members on its own disk | They may all be stale together with it. Breaks in the model |
| Ask the members of the best log heard | That configuration may be uncommitted, and the voter that it removes may still be elected. Breaks in the model |
| Ask everyone who was ever named | A dead machine blocks restarts for ever. Breaks in the model |
| Ask placement who the members are | Shards could not restart without it |
| Use the commit index in place of the snapshot's | Safe, but a restart forgets it, and a whole cluster would then wait for a dead machine |
| Keep the leaving voter named, as a learner | By reading SOFAJRaft: a learner runs no election timer, even as a voter of the old half, and it may have the only log that can win |
| Hold moves back for 10 s once a split's voters have been read | The first version. A leader that pauses for longer logs [a split for nodes that have left](bugs.md#a-split-that-a-move-overtook-founded-its-child-on-nodes-that-had-left) |
| Always guard a child | A split while one node is down would stop that range. Breaks in the model |

**Wrong guesses.** That the floor can be the best log of anyone asked. The first run of the model with a move stopped with nobody able to be elected,
and section 4 came from that.

That a tombstone need only point onwards. The model had a leader commit its own removal with an acknowledgement that was then forgotten, and delete
itself between two of the forgetful replica's questions. No answer held that entry, and it was overwritten.

## Limits

[The model](../lab/models/README.md) is small, and says what it leaves out. These rest on argument and tests alone: abandoning a move, growing from one voter,
voiding a split, and inheriting `REBUILDING` and the token skip at a split. A lost tombstone is a lost disk that nothing rebuilds. It matters only if another
disk then goes back to before that move, and the third replica of that time never learned of it either.

A disk that goes back to when its shard had one voter and no learner names nobody else, and serves alone. Nothing on it says whom to ask, so
[the guarantees](../docs/guarantees.md) exclude it.

A node opens no empty replica while one of its own may yet found that shard. A replica of a lower range that has no snapshot, and has replayed nothing
since the start, counts as such, for as long as it has no leader. A time limit would be worse: two nodes that gave up would be two lost disks of the child.
