# Z11. The case missed its own split

**How it showed.** The case Z11 could not set itself up, because it never saw two shards.

**Who found it.** A run of all cases.

**Cause.** The case was wrong. After the first wish, placement aims at a shard for each node. The logs show the second split beginning as the first ended, so there were two shards for under a second.

**Fix.** The case waits for more than one shard. What it demands afterwards is unchanged.

**Test.** The case says `gone` with notes. It was not run again without them.
