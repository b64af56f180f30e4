# JB3. A new leader left fresh updates behind the backlog

**How it showed.** The leader was killed during a slow catch-up. 40 s later, 382 of 820 fresh updates still waited.

**Who found it.** An independent review of the journal.

**Cause.** Only the memory of the courier said which shelved updates were live.

**Fix.** The log now says since when the database has been neither down nor paused. A new leader reads its backlog through for the newest 5,000 updates since then (`LiveStretch`).

**Cost.** One reading of the backlog in each reign that begins with one.

**Test.** `SlowCatchUpTest.norDoesAChangeOfLeader`, and the case JB3.

**Measured.** The case then passed five times in a row on a busy machine.
