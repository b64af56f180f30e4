# OP9. A wait called a delivered event `lost`

**How it showed.** `reconcile --keep row` passed over two parts, and booked the charge between them. The charge was listed as lost.

**Who found it.** An independent check of the operator's tools.

**Cause.** One range reached from the first part that was passed over to the last.

**Fix.** A repair notes one loss for each run of consecutive updates. The links of the chain at both ends of each loss [are now kept](../fates.md), so any version can be placed inside or outside it.

**Cost.** The list may have several lines for one decision.

**Test.** `FatesTest` for the waits, and the case OP9.
