# DC2. Old disks served while the newer mark was slow or down

**How it showed.** All nodes started on copies. The database with the newer mark took 4 s to connect, or was down while a paused one answered. Reads gave the old allergy.

**Who found it.** An independent check of the manual's caveats.

**Cause.** Any answer ended the wait for marks, and the other databases then had one second.

**Fix.** Only the answer of a database that is not paused and has a mark ends the wait, unless there is no such database. A read that is under way gets 15 s. A copy from before a pause does not know of it, so a database is given the mark of a new entry just before it is paused. A leader whose node stops leaves a last mark in the databases that are not paused, which closes the last half second of JL1. It does so after the hand-over, so no caller waits for it. For the rest, see [what old disks can hide](../what-old-disks-can-hide.md).

**Cost.** A database that hangs delays the end of a power cut by 15 s, a leader's exit by 2 s, and its own pause by 1 s.

**Test.** `MarkReadingsTest`, `MarkCheckTest.aPauseIsKnownAtTheNextStartAndSoIsItsEnd`, `MarksTest` for the last mark and the pause, and the case DC2.
