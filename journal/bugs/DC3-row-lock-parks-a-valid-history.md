# DC3. A row's lock parked a valid history

**How it showed.** A row was locked for 3 s while a unique bed changed hands. Three valid updates stayed parked as `CONFLICT`, on both servers.

**Who found it.** An independent review of the manual's caveats.

**Cause.** A lock's time-out set the entity aside, and later updates overtook it.

**Fix.** [A lock is no verdict](../no-overtaking.md) in a batch in order. The updates that may be tied to the locked one wait, and status names it.

**Cost.** A lock holds those updates back for as long as it lasts.

**Test.** `PrecedenceTest`, `CommitOrderTest.aValidHistoryArrivesWholeAndNothingIsParkedWhateverPassingFaultsItMeets`, and the case DC3.
