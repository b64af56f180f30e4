# QC6. A switch-over ran an undecided charge again

**How it showed.** A charge was parked as undecided after the fence alone had gone back. A switch-over that lost nothing then booked it a second time.

**Who found it.** An independent check of the rewind, on real processes.

**Cause.** Every rewind ended with the word that the data had gone back, for all queued updates. A timeline proves nothing about a doubt from before it.

**Fix.** The leader logs how far the doubts reached while it still saw the old server, and an unasked rewind lifts only later ones. A doubt that has outlasted its alarm belongs to an earlier loss, so a rewind on command leaves it too.

**What failed on the way.** Declining every unasked rewind while a doubt stands would have been simpler. But a doubt ends only when its queue is empty, which a busy queue may never be.

**Cost.** An update that was queued under such a doubt, delivered, and then lost in a fail-over is parked as undecided, although it could have run.

**Test.** `BranchingHistoriesTest`, and the case QC6. Its plain resync is now refused, so it repeats that with `--without-rewind`.
