# TA7. Pause exits 0 before a commit lands

**How it showed.** The nodes lost their way to the server during a slow commit. `pause` exited 0, and the commit landed afterwards.

**Who found it.** An independent check of the core.

**Cause.** A fence that was not reached was only a warning.

**The fix.** Then `pause` exits 3 unless the queue is empty. Going by the leader's own unanswered writes would miss those of a leader that has died.

**Cost.** It also exits 3 for a server that has stopped, if updates are queued.

**Test.** The case TA7.
