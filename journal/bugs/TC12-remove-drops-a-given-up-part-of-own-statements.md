# TC12. A removal drops a part that was given up

**How it showed.** A database without a `read` was removed, and a saved allergy was then neither in its row nor in the record.

**Who found it.** An independent check of the operator's tools.

**Cause.** Equal tokens counted as agreement, and only a difference led to the look for a give-up.

**The fix.** Where no values can be compared, every entity gets that look.

**Cost.** Comparing such a database reads each record twice.

**Test.** The case TC12. Also `PairTest`.
