# TS2. A call that locked first was passed as a rerun

**How it showed.** A quick update under `withLockFirst` failed after 5 s while 631 later calls were saved, because another thread of its process waited to rerun. An independent check of the changes for speed showed it on real processes.

**The cause.** Both shared one request for the lock, which was marked as a rerun's.

**The fix.** The mark is gone with the passing. See [TS1](TS1-dead-holder-starves-reruns.md).

**The cost.** That of TS1.

**The test.** That of TS1, and the case TS2.
