# G8. A drain filled a voter's disk and stopped it

**How it showed.** `nodes drain` copied a shard of 350 MB to a node that had 330 MiB free. Writes to its other shard were refused, and it then
stopped.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Neither placement nor the copy looked at the destination's room.

**Fix.** Placement begins no move that its destination has no room for, and says so, and a copy leaves the reserve alone. This came with the fix of
[S2](S2-one-full-disk-stops-all-writes.md). Such a drain now waits until there is room.

**Test.** `RoomForMoveTest`, `DiskRoomTest.aCopyLeavesTheReserveAloneAndIsMadeOnceThereIsRoom`, and the mutants `move-begun-without-room` and
`copy-takes-the-reserve`. The case `G8-drain-fills-a-voters-disk` says `gone`: the node lives, and never had less than 320 MiB free.
