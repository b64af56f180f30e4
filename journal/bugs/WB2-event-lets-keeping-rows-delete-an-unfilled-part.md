# WB2. An event lets keeping rows delete an unfilled part

**How it showed.** After a move to an empty table and one event, `reconcile --all --keep row` deleted the part.

**Who found it.** An independent check of the operator's tools.

**Cause.** The event noted the missing row in the digest, as if it were rightly missing.

**The fix.** Nothing is noted of a row that is still awaited, and the event is parked as in WB1.

**Cost.** That of WB1.

**Test.** The case WB2.
