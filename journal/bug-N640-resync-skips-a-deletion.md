# N640. Resync skipped a deletion, and said that the database agreed

**How it showed.** A database with its own statements lost its fence while a deletion was queued. Another time it went back to a backup that had a row from before Fencepost, which had been deleted since. Both times the row stayed, and resync and verify exited 0.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** Resync [must not run `delete` for an entity that the database never had](once-for-a-token.md), and took a missing token for proof of that. It is none.

**Fix.** Resync no longer guesses. It lists such an entity as `undecided`, writes nothing, and exits 3, as verify then does. The operator decides with `--deletions run` or `skip`.

One case needs no decision. If `create-tables` finds that the stamp has outlasted its fence, it notes that in the stamp's table, and the note holds until the new fence takes an update.
Meanwhile a deletion that is still queued, behind a confirmed part, is delivered. The note never lets a deletion be skipped, since a backup may bring it back.
Two risks remain there. A deletion that had arrived, but whose confirmation was lost together with the fence, runs again. So does `delete` run for an absent entity if the data was emptied too, and the stamp was not.

The checker's plan `restores` now passes `--deletions skip`, since none of its rows is older than Fencepost. Its rules are unchanged.

**Test.** `ResyncTest.aDeletionWithoutATokenIsDeliveredIfItWasQueuedAndOtherwiseLeftToTheOperator`, the mutant `resync-skips-a-deletion`, and the case N640.
