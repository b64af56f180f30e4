# JH14. The memory of many shards may add up

**How it showed.** Only by reading. A queue's line may hold 8 MiB and a courier 20,000 chains, for each shard and database, whatever the heap is.

**Who found it.** An independent reading of the journal.

**What was tried.** Nodes with 512 MiB of heap had 16 shards and five databases, whose lines could hold 640 MiB. All databases were down for 20 s under updates of 200 kB, and then came back. No node stopped. But four cores saved only 91 updates in that time, so this proves little. A line is shelved after 2 s, so filling them all takes hundreds of megabytes a second. The couriers' chains were not tried, and nothing was changed.
