# TC2. A resync overwrites a change behind own statements

**How it showed.** A plain resync erased a correction in an imported row and in a written one, and exited 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** It is that of [TB3](TB3-resync-overwrites-a-row-that-read-shows-as-changed.md).

**The fix.** The fix of TB3 covers both rows.

**Cost.** Such rows need `--replace-changed`.

**Test.** The case TC2. Also `ComparerTest`.
