# XB4. A whole restore parked events that were never offered

**How it showed.** After a pause, a restore and a node's restart, 20 events stayed parked as `UNDECIDED`, and the resync did not say so.

**Who found it.** An independent tester, who tried to break the fix of DC14.

**Cause.** A new leader takes every queued update for a possible repeat.

**Fix.** The resync of a restored database frees them.

**Cost.** If only the fence went back, and the operator does not say so, such an event runs twice.

**Test.** The cases XB4 and JW5b.
