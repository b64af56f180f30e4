# SE3. A resync answers an alarm that arose behind its sweep

**How it showed.** An ordered database lost its last moves while a resync was half done. Later moves passed those of the entities that the sweep had been past, and the sweep made the other losses final, although they were kept.

**Who found it.** An independent check of the fixes to fail-overs.

**Cause.** `resynced` answers whichever alarm stands, and the resync asks only once whether a rewind would send something.

**It is open.** The sweep should stop when a witness that was sound at its start is lost. No fix has been tried yet.

**Test.** The case SE3 is expected to fail.
