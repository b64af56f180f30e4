# Live updates and backlog

## The problem

C10, [N761](bugs/N761-slow-catch-up-starves-live-updates.md), [N920](bugs/N920-fresh-updates-wait-behind-a-burst.md), [N932](bugs/N932-bulk-job-keeps-the-front.md) and [N934](bugs/N934-second-update-waits-for-the-backlog.md) were one fault.
An update counted as fresh only while it was in memory, and each fix guessed afterwards which shelved ones had been.
The sweep also stopped with 3,000 entries in hand, those in flight included, so it could not fill two batches.

## What was chosen

- A chain records the token of its last live update, and stays live until that is confirmed, or its database is down or paused. Live chains have lists of their own, and go first.
- Live chains get equal parts of a batch, and the shortest stand first. That keeps a bulk job from holding up single updates, where N932's fix sent its entities to the backlog.
- A live chain that a slow batch did not reach keeps its turn.
- Chains of 500 entries or more share a batch only with each other.
- The sweep stays a batch ahead of what is in flight. The backlog may fill four places, which a node's shards share, with one each at least. For 10 s after a live update it leaves one free.

With a hand-driven clock, 8,000 entries of a backlog are now in flight together. What that gains on a real database was not measured.

## What failed

Neither was committed.

- **Sending whatever had been read** filled the places with small batches, so only 2,600 entries were in flight. Now every batch of backlog but the first must be full.
- **A fifth place for live updates** broke the simulator's bound of four batches at seed 9. Keeping one of the four at all times made `CatchUpBesideOthersTest` miss its limit. So the place is kept only while live updates come.

## What is left

A courier that has more than 2,000 entities shelved unseen leaves the rest to the sweep. A new leader finds [the newest 5,000 live updates](bugs/JB3-new-leader-leaves-fresh-updates-behind-the-backlog.md).
The backlog has no fixed share: if live updates alone are more than a database takes, it waits.

We had expected this to end [N691](bugs/N691-parked-entities-stop-the-others.md) too. It cannot, since that is about which updates a full disk budget admits, and not about their order.

## What real processes then showed

The case N920 had come back, with 5 to 16 of 150 fresh updates waiting for up to 91 s, all in one shard. The node's gatherer had put that shard's batch behind another's, and the slow database never reached it.
A batch without any verdict counted as failed, so its chains joined thousands of repeats, and the database passed for down. Now such a batch keeps its turn, and short batches stand first in a call.

Our first guess was that a time-out had ended the stretch of live updates. That can happen too, so now only a failed probe ends it.

## The order was not enough

N920 and N934 came back once more. A live update stood first in its shard's batch, but that batch had backlog too, stood behind another shard's in the node's call, and shared eight connections with nine batches of five seconds each.
So now, while a batch of backlog takes over a second, it has no live updates, shares no call, reports after two seconds, and leaves two of the node's connections free. One is for the mark that each live update needs first.
A fast catch-up is left as it was.

That alone changed nothing: 24 of 150 updates were late. A trace showed the main cause. Two of the three shards had never used the database, so it was their making of the fence that failed in the outage, and no probe.
Their whole backlog thus counted as live, and filled the room for live updates. Now that failure ends the stretch too, an update is live by the time of its commit, and a database that has confirmed nothing gets one batch of backlog at a time.
