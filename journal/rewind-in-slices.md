# A large rewind goes slice by slice

## The problem

A search kept one link in the heap for each entity that the database lacked. A trial with 1.6 million entities had not ended after 150 s on a heap of 512 MiB, and a new leader begins again, so a larger one could have stopped each leader in turn.

## The options

- **Drop a link once it is closed.** That bounds nothing where each entity has lost many updates. It is also wrong for a search that queues nothing: an update that an earlier rewind has delivered is kept twice, and its older copy would open a link that never closes.
- **Keep the links on disk.** That is a second store, for a rare case.
- **Keep to a slice of the keys.** Once a search has 16,384 links, it halves its range of hashes and forgets the rest. At the end it goes through the kept updates again for the next slice. A shard that has split already searches in just that way.

The last was chosen.

## What it costs

A shard that lacks more entities than that reads its kept updates once more for every 8,000 to 16,000 of them. That was not timed. `LargeRewindTest` heals such a loss.

Replay and the search now read parked chains, given-up updates and losses in pages. The parked chains of a backup are still all noted in the queue's image until that queue has drained.
