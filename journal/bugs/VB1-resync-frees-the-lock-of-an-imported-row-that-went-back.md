# VB1. A resync frees the lock of an imported row that went back

**How it showed.** A resync left the old row and cleared the alarm. A lock with `wait_for` was then granted over the wrong dose.

**Who found it.** An independent tester, who tried to break an earlier fix.

**Cause.** The wait went by the alarm, and not by the row.

**The fix.** A wait compares the value wherever no token vouches for it. The alarm also stays while a row without a token differs.

**Cost.** Waits also time out for an imported row that the department has changed.

**Test.** The case VB1.
