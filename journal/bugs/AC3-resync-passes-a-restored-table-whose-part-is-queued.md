# AC3. Verify and resync passed a restored row whose entity had a part queued

**How it showed.** A table that a department's own statements write was restored without its fence, in a pause in which a charge was saved. `verify` and `resync --replace-changed` exited with 0, and `write` then built on the old row. The balance was 103 in place of 123.

**Who found it.** An independent check of the operator's tools.

**Cause.** The row was compared only with the part that the queued update had replaced, and the queue seldom keeps that. Having nothing to compare with passed for agreement, although the fence's digest showed the change.

**Fix.** Without that part, the digest decides. The resync then leaves the restore to the queued update, and giving that up passes the restore on, as after a restore of the whole database. A digest counts only for the token with which the row was read.

**Cost.** With own statements, a parked entity whose row someone has changed is now `different`, and no longer `parked`. If a resync or `reconcile` has left such a row to an update that is then rejected, a correction must be committed before that update is given up.

**Test.** `ExpectedTest.nothingIsToBuildOnARowThatItsDigestShowsAsChanged`, and the case AC3.
