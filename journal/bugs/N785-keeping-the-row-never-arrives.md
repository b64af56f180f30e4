# N785. A decision to keep the row never arrived

**How it showed.** After a lost fence, `reconcile --keep row` saved its decision for an unadopted row, and exited 1 after 30 s. The next look said that there was nothing to reconcile.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** A row that holds the part, of an entity that once had a confirmed update, counts as behind and no longer as unadopted. Reconcile wrote only what was unadopted or ahead.

**Fix.** It now also gives such a row its token. It costs nothing.
The same tester found that the alarm for a missing fence left the pause out of its advice (N786). It now names every step. A resync also [works after a first update](N712-backup-keeps-the-note-of-a-lost-fence.md) now.

**Test.** The end of `ResyncTest.aLostFenceIsRepairedUnderQueuedUpdatesAndStrangersRowsAreKept`, the mutant `kept-row-gets-no-token`, and the case N785.
