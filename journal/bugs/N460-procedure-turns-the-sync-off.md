# N460. A procedure turns the sync of PostgreSQL's commit off

**How it showed.** By reading, and then in a test: after a procedure's `SET synchronous_commit = off`, the update was committed under that setting, and confirmed. A crash could then lose it.

**Who found it.** Its developer, by reading.

**Cause.** The setting was looked at only when a session began. A procedure, a trigger or a reload of the server's settings can change it later.

**Fix.** Each transaction that has written turns it on again just before its commit, if it is off. It costs no round trip. A procedure that did this for speed no longer gains any.

**Test.** `IndirectWritesTest.aCommitIsSyncedWhateverAProcedureHasSet`, and the mutant `procedure-turns-sync-off`.
