# XB8. A paused database does not end the wait after a reboot

**How it showed.** A node rebooted while one database was paused and the other was down. Nothing was served, though the paused one answered.

**Who found it.** An independent attempt to break the fix of DC2.

**Cause.** A paused database gets no marks, so its answer does not vouch for a disk.

**Why the wait stays.** Going on unasked is not sound beside [DC2](DC2-old-disks-serve-when-the-newer-mark-is-slow-or-down.md). Pause X and copy the disks. In one run the machines now lose power. In another they save an update, deliver it to Y, and are put back to the copies. With Y down, the disks and X are the same in both runs. Serving in the first means serving an old record in the second. Marking a paused database would write into the middle of its restore.

**Fix.** The only way out was an override, which made tokens leap and the silent database's parts unknown. Now `nodes confirm-disks` ends the wait at no cost, and status names it. See [unmarked times](../unmarked-times.md).

**Test.** `MarkReadingsTest`, and the case XB8.
