# S2. One full disk stopped all writes

**How it showed.** A follower's full disk made every shard refuse writes, until that node was killed.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A leader refused writes if any replica was short of room.

**Fix.** A node that is short of room stands aside, and writes are refused only if no majority has room ([sick disks](../sick-disks.md)). Meanwhile its
shards run on two copies.

**Test.** `DiskRoomTest.aShardRefusesWritesOnlyWhileAMajorityIsShort`, `SickNodeTest`, `FullDiskTest`, and the mutant `one-full-disk-refuses-writes`.
The case `S2-one-full-disk` says `gone`: 300 of 300 updates were saved while the disk was full.
