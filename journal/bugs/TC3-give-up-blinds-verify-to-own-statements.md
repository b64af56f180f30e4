# TC3. A give-up blinds verify to own statements

**How it showed.** Two rows held a dose that nobody had saved. `verify` called them `given_up`, and exited 0.

**Who found it.** An independent check of the operator's tools.

**Cause.** Without digests, a give-up excused any value, even if only an event was given up.

**The fix.** Only a part that was given up explains a difference, and without a digest the row is `unchecked`.

**Cost.** `verify` exits 3 for such an entity until its next part, or a decision.

**Test.** The case TC3. Also `PairTest`.
