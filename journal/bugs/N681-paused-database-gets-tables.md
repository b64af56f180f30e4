# N681. Nodes made a table in a paused database that was importing

**How it showed.** A database that had never had an update was lost and paused. Its restore failed, because the nodes had made `fencepost_fence_owner` in the empty one.

**Who found it.** An independent tester, who attacked the fix of N641 on real processes.

**Cause.** The probe that finds out when an importing database is back went on during a pause, and a read makes the tables of a database that was never used. So would the listing of an `import` that waited.

**Fix.** Nothing is probed during a pause, and a waiting `import` asks about a pause before each new try. It costs nothing.

**Test.** `ImportTest.norIsItProbed`, the mutant `paused-database-is-probed`, and the case N681. For the waiting `import`, `ImportOutageTest.anImportThatWaitsForItsListingStopsOnceTheDatabaseIsPaused` and the mutant `waiting-import-ignores-pause`.
