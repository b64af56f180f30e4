# R12. A node that caught up overflowed its disk, and died at every start

**How it showed.** A follower with 467 MiB used and 330 MiB free fetched a new snapshot beside its old one, ran out of room, and stopped, at each of
three starts.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Nothing on that path looked at the disk's room.

**Fix.** A copy leaves the reserve alone, and a node that is short of room stands aside with an alarm. This came with the fix of
[S2](S2-one-full-disk-stops-all-writes.md). The node does not give up its old copy by itself, so its shards run on two copies until it is given
room or an empty folder.

**Test.** `DiskRoomTest.aCopyLeavesTheReserveAloneAndIsMadeOnceThereIsRoom`, `SickNodeTest`, and the mutant `copy-takes-the-reserve`. The case
`R12-catching-up-overflows-the-disk` says `gone`: the node runs, and status calls it `sick` and has an alarm.
