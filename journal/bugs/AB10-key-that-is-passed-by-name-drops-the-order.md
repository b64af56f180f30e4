# AB10. A key that was passed by name dropped the order

**How it showed.** As in [AB5](AB5-order-is-dropped-for-a-policy-or-a-shared-number.md), a procedure's `INOUT` parameter replaced the key, but the call named its argument. After a pause, 6 of 30 rows kept the earlier value.

**Who found it.** A reading of the fix of AB5.

**Cause.** The search follows arguments by their places only.

**Fix.** A key that a `CALL` gets by name counts as assigned, so it no longer proves that a row is the entity's own.

**Cost.** A routine that passes the key on by name, and then changes rows, orders its database.

**Test.** The case AB10. The search has since been [deleted](../declared-ties.md), and `OrderNeededTest` shows that all code ties unless it is declared.
