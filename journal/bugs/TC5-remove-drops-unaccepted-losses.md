# TC5. A removal drops losses that nobody has accepted

**How it showed.** An order was given up, and its database was removed and added again. A lock that waited for it was granted.

**Who found it.** An independent check of the operator's tools.

**Cause.** The command went by the count for `verify`'s exit code, which leaves out what operators decided against.

**The fix.** Any listed loss stops the removal.

**Cost.** The list must be accepted first.

**Test.** The case TC5.
