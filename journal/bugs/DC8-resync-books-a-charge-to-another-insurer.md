# DC8. A resync books a charge to another insurer

**How it showed.** A charge was acknowledged under insurer B. After a restore and a resync it was booked to A.

**Who found it.** An independent check of the manual's caveats.

**Cause.** Once a later part is queued, Fencepost no longer has the part that the event should find. The resync ran the event on the restored row.

**The fix.** The resync sets the state that the event began from where that is known. Otherwise it leaves the entity for a decision, and exits 3.

**Cost.** After a restore under traffic with events, an operator usually has to run `reconcile` too.

**Test.** The case DC8. Also `ResyncPlanTest`, and `EventRepairTest`, which checks the row that each event found.
