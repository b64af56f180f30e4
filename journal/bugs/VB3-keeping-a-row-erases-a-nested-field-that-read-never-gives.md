# VB3. Keeping a row erases a nested field that `read` never gives

**How it showed.** `read` gave a drug's dose, and keeping the row erased the drug's name.

**Who found it.** An independent tester, who tried to break an earlier fix.

**Cause.** The row was laid over the part only at the top level.

**The fix.** The same rule now holds at every depth. Where fields cannot be paired off, as in an array, a row that lacks some is refused.

**Cost.** Such a row needs `--value`.

**Test.** The case VB3. Also `RowOverlayTest`.
