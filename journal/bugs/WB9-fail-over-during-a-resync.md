# WB9. A fail-over during a resync left lost updates unlisted

**How it showed.** A database went back in the midst of a resync. It had lost three updates of an entity, and `database lost` listed one.

**Who found it.** An independent check of the operator's tools saw it once. Its case was then built from the code.

**Cause.** A resync reads the queue, then the rows, and then the queue again. It leaves an entity alone whose chain has gone on in between, but it noticed that only by the predecessor of an update that was still queued.
If all had been delivered, it found nothing, and took that for a chain that had not moved. It then wrote the newest token, and listed the loss only up to what was confirmed at its first look.

**Fix.** A chain that ends before the part's token has been confirmed up to that token. The entity is left as behind, and the next resync lists its whole loss.

The same reading found a second fault. While a repair's queued updates were arriving, a row that went back among them passed for lagging, and no resync mended it. It is now behind.

**What did not show it.** Random fail-overs during resyncs, with elections and splits, passed in 20 seeds without the fix. The read of the rows must be slow enough for a delivery and a fail-over. A change of leader is not needed.

**Cost.** Such a resync exits 3, and must be run again.

**Test.** The case WB9, `RepairTest` and `ExpectedTest`.
