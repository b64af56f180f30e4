# TS4. A steady line lost calls that fitted their timeout

**How it showed.** Seventeen Python threads each needed 7 s of a timeout of 8 s, and 6 of 77 calls failed. An independent check of the changes for speed showed it on real processes.

**The cause.** The fix of QE3 took a call's place away a lease or a quarter of the timeout before its end, whatever a turn took.

**The fix.** In all three clients the margin is the client's longest recent turn, with as much again or 100 ms for the grant's way, and the former margin at most. A shorter turn replaces the longest once that is 10 s old. Before the first turn there is no margin.
We first took twice the turn, and the case still lost one call of about 70 in each of two runs. With today's margin it lost one in a run beside builds and tests on the same four cores, where a saved call took 7.9 s of its 8, and none in the next.

**The cost.** One slow turn widens the margin for all of that client's entities for a while. Clients that have never had a turn can still get one too late to use it.

**The test.** `SharedGrantTest.aCallerThatHasTimeForATurnKeepsItsPlace`, the Python client's test of a call that is short of time, and the case TS4.
