# AA5. Deletions filled the budget of keys

**How it showed.** The parts of eight beds were set and deleted 3,200 times, under a small budget for receipts. The first idempotency key ever used then got `BUSY`.

**Who found it.** An independent check of the core against every promise.

**Cause.** Each deletion counted its note anew, although it overwrote the last one.

**Fix.** A note counts only if its row is new.

**Cost.** One read of the table of receipts for each deletion, on the shard's thread. It was not measured.

**Test.** `DeletedPartTest.aPartThatIsDeletedAgainAndAgainCountsOnceAgainstTheBudget`, and the case AA5.
