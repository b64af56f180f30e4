# TS5. A late Python function cost its process's other calls their places

**How it showed.** One thread's function took 4 s with a timeout of 1 s. Another thread's update, which was next in line, went to the back and failed. An independent check of the changes for speed showed it on real processes.

**The cause.** The client stopped renewing at the timeout, but released only once the function returned. The lease ran out, and the leader took the client for frozen.

**The fix.** The client's own thread releases the grant in place of the first renewal after the timeout. The TypeScript and Java clients release at the timeout already.

**The cost.** One more release for such a call.

**The test.** The case TS5.
