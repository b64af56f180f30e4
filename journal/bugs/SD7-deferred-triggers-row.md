# SD7. A part whose row a deferred trigger made was rejected

**How it showed.** A `write` filled an inbox, from which a deferred trigger made the row. The first update was parked, because `read` had given no row. So was a part that had none of the fields that `read` lists.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of QK13 kept the verdict of the first reading, which comes before the deferred triggers. And where a part had no field that `read` names, it assumed that `read` gives them all.

**Fix.** The verdict is kept for each entity, and the reading after the deferred triggers replaces it. A `read` that builds its object from named fields needs no row for a part that has none of them.

**Cost.** An unguarded `read` is now run again after deferred triggers, as a guarded one is. That was not measured.

**Test.** `ArrivalsTest.aPartIsJudgedAfterItsDeferredTriggers` and `aPartWithNothingForTheReadNeedsNoRow`, and the case SD7.
