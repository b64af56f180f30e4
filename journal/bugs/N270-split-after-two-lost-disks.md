# N270. After an override of two lost disks, the child of every split waited

**How it showed.** Two disks were lost and overridden, and a shard was then split. Its child never got a leader, "because node-1 and node-2 have lost their disks". The case is `lab/cases/N270-split-after-two-lost-disks`.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** An overridden replica cannot know how far it had replayed before, so it takes every split for one that it may have met already. If it had started on an empty disk, it therefore marked each child as lost, until its next restart.

**Fix.** It marks a child as lost only if some log had reached the split before the replica had its floor. Any other child still passes the restart guard. A lost child that the override makes anew
from its parent now usually needs no second override either. It cost nothing.
A split that is logged before an emptied node has its floor may still need an override, if another of its nodes was overridden since its start.

**Test.** `ChildTest.aSplitAfterTwoLostDisksAndAnOverrideHasLostNothing`.

An independent check read the fix and repeated its test, and found nothing.
