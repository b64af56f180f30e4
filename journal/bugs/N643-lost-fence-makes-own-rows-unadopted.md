# N643. After a lost fence, Fencepost's own rows passed for unadopted

**How it showed.** A mapped database lost its fence, and updates were saved meanwhile. The documented repair listed every such row as unadopted, however often it was run.

**Who found it.** An independent tester of the operator's tools, on real processes.

**Cause.** A row without a token was known as Fencepost's own only if it held the latest part. With a queued update it holds the confirmed one, which the coordinator does not keep.

**Fix.** If only the fence was lost, a row is behind if the database had confirmed a part for it and a queued update began from that part.
With its fence, that update would have replaced the row too. Any other row is left alone as before. At first a note beside the stamp said so. Since [N712](N712-backup-keeps-the-note-of-a-lost-fence.md) the operator does, with `--only-fence-lost`.

**Test.** `ResyncTest.aLostFenceIsRepairedUnderQueuedUpdatesAndStrangersRowsAreKept`, the mutant `own-row-is-called-unadopted`, and the case N643.
