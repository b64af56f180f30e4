# N620. A reload turned the sync of PostgreSQL's commits off

**How it showed.** An administrator set `synchronous_commit = off` and reloaded. After a crash of the server, 19 of 3,175 confirmed updates were missing from it.

**Who found it.** An independent tester of the clients and connectors, on real processes.

**Cause.** That of [N460](N460-procedure-turns-the-sync-off.md), whose fix the tester did not have yet: a session looked at the setting only when it began.

**Fix.** That of N460. Each delivery now also sets the value that it finds, for its own transaction, so that a reload just before the commit changes nothing. It costs nothing more.

**Test.** `IndirectWritesTest.aCommitIsSyncedWhateverAProcedureHasSet`, and the case N620. For the last moment, `SynchronousStandbyTest.aReloadAfterTheLastCheckLeavesTheSyncOn` and the mutant `late-reload-turns-sync-off`.
