# A small update beside a large part

**Problem.** Every grant carried the whole record, so a part of 1 MB was read, copied and sent for each update of any other part.

**Method.** Three nodes, two stand-ins and one Java client shared four busy cores. The client kept 16 updates open on 200 entities, each writing 200 bytes. The figures are for one update, summed over the nodes, from `/proc`, in three rounds that took turns. The bytes are counts. The times are only leads.

| | loopback, bytes | read from files, bytes | nodes' time, µs |
| --- | --- | --- | --- |
| no large part | 1,860 to 1,900 | under 20 | 790 to 1,170 |
| beside 1 MB, the whole record | 1,000,000 | 997,000 | 3,900 to 7,400 |
| with `only` | 1,920 to 1,940 | 998,000 | 2,040 to 2,450 |
| with `only` and outlines | 1,880 to 1,890 | under 40 | 1,010 to 1,370 |

`only` alone mended the wire and left the node at over twice the cost, because the cache takes no record over 128 KiB. The writes were never the trouble: the nodes write 2,300 to 2,600 bytes with the large part and 2,300 without, since a large row is not folded again.

**Outlines.** A shard keeps the large records that were lately read for their small parts, with zeros in place of the large values (`Outlines`). Replay keeps them up to date, and one is used only if the index has its version. Patches gain too, without naming anything.

**What still costs a megabyte:** an entity's first read on a new leader, or once its outline has left the shard's 4 MiB, and the deletion of any part, which folds the record. To be rid of the first, a large value would need a row of its own, and the index its size.

**The answer repeats the list,** and does not name the parts that it leaves out. With 28 databases that would be some 300 bytes in each grant.

**A commit may name a part that its lock left out.** Refusing it would be safer against mistakes, but then a large part could not be replaced without fetching it. The clients throw when such a part is read.
