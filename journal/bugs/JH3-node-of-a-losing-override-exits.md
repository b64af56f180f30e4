# JH3. The node of a losing override exits

**How it showed.** Two overrides did not know of each other. The node that had only the first exited when it returned, and rebuilt only after a restart.

**Who found it.** The second check of the promises.

**Cause.** It gave up its stamp, and left the rest to its next start.

**The fix.** The command closes that node and starts another in the same process, on both engines.

**Cost.** Its port is closed for a moment.

**Test.** The case JH3. `MissedOverrideTest` shows the node's own part.
