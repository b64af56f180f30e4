# TS4. A steady line lost calls that fitted their timeout

**How it showed.** Seventeen Python threads each needed 7 s of a timeout of 8 s, and 6 of 77 calls failed. An independent check of the changes for speed showed it on real processes.

**The cause.** The fix of QE3 took a call's place away a lease or a quarter of the timeout before its end, whatever a turn took.

**The fix.** In all three clients the margin is twice the client's longest recent turn, and the former margin at most. A shorter turn replaces the longest once that is 10 s old. Before the first turn there is no margin.

**The cost.** One slow turn widens the margin for all of that client's entities for a while. Clients that have never had a turn can still get one too late to use it.

**The test.** `SharedGrantTest.aCallerThatHasTimeForATurnKeepsItsPlace`, the Python client's test of a call that is short of time, and the case TS4.
