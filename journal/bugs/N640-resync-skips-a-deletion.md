# N640. Resync skipped a deletion, and said that the database agreed

**How it showed.** A database with its own statements lost its fence while a deletion was queued. Another time it went back to a backup that had a row from before Fencepost, which had been deleted since. Both times the row stayed, and resync and verify exited 0.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** Resync [must not run `delete` for an entity that the database never had](../once-for-a-token.md), and took a missing token for proof of that. It is none.

**Fix.** Resync no longer guesses. It lists such an entity as `undecided`, writes nothing, and exits 3, as verify then does. The operator decides with `--deletions run` or `skip`.

At first a note beside the stamp let a queued deletion be delivered without a decision, after the loss of the fence alone. That had two risks: `delete` ran again if its confirmation was lost together with the fence,
and it ran for an absent entity if the data was emptied too. A backup could also bring the note back. So the note is gone, and [the operator says that as well](N712-backup-keeps-the-note-of-a-lost-fence.md).

The checker's plan `restores` now passes `--deletions skip`, since none of its rows is older than Fencepost. Its rules are unchanged.

**Test.** `ResyncTest.aDeletionWithoutATokenIsLeftToTheOperator`, the mutant `resync-skips-a-deletion`, and the case N640.
