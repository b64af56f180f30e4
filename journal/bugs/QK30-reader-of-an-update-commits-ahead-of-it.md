# QK30. The reader of an update committed ahead of it

**How it showed.** An application gave a bed away as soon as a read showed the earlier move. With clocks that differed and one slow link, 142 of 150 beds ended with the earlier patient. An independent check of the known issues showed it on real processes.

**The cause.** Only an update's acknowledgement waited until every node's commit clock had passed its time. A read or a grant could show the update sooner.

**The fix.** Reads and grants leave by the same way as acknowledgements. All three wait until the clocks have passed the shard's latest update for an ordered database. A preview does not wait, since what it shows may never be saved.

**The cost.** Where the clocks' readings are older than a commit takes, a shard's reads and grants wait as long as its writers do. So do its acknowledgements for other databases. Shards without an ordered database never wait.

**The test.** `ReadersOrderTest`, with reads and with locks.
