# N110. `database check` failed while another node was slow to make the tables

**How it showed.** On PostgreSQL the nodes take turns to make the tables, and to try making them during a check. An independent check held that turn for 3 s. `check` then reported a problem with
the account's rights, which said "canceling statement due to lock timeout". On a busy machine `DatabasePasswordTest` could have failed in this way, since three nodes check there while one makes the tables.

**Who found it.** An independent check.

**Cause.** The wait for a turn had the time-out that is meant for a locked row, which is 1.5 s.

**Fix.** A turn is awaited for as long as the call may last, which is 10 s. The server ends a node's transaction that is idle for 2 s, so a frozen node does not keep the turn. It costs nothing.

**Test.** `OwnTablesTest.aCheckAndAWarmUpOutwaitANodeThatIsSlowToMakeTheTables`.

An independent check read the change, and found no fault.
