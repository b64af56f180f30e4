# XB7. An override kept an old part that was queued in the copy

**How it showed.** After a halt and an override, a read gave dose 2 although the database held dose 3.

**Who found it.** An independent attempt to break earlier fixes.

**Cause.** The fix of DC1 took every part since that database's last mark for one that was saved on the old disks, also those from before the copy.

**Fix.** Only the parts since the shard's last outage count so. See [what old disks can hide](../what-old-disks-can-hide.md).

**Cost.** One number in the lineage.

**Test.** `MarksTest.whatTheCopyHadQueuedSupersedesNoRow`, and the case XB7.
