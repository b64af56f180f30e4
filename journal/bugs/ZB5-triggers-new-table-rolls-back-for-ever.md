# ZB5. A trigger's new table was rolled back for ever

**How it showed.** With `independent_entities`, a trigger made the month's audit table with a foreign key to the mapped table. The update never arrived, and status did not say why.

**Who found it.** An independent check of the connectors' fixes.

**Cause.** The new key altered the mapped table's outline, so the backstop rolled back, which took the key away again. Nothing bounded the repeats.

**Fix.** If the repeated search finds the outline that the transaction was checked against, the change was the transaction's own. That is a doubt, which the declaration answers. After more than ten searches without a commit, the call fails and says why.

**Cost.** Until the next search, at most ten seconds later, the backstop does not see another change of that table.

**Test.** The last three tests of `UnforeseenWritesTest`, and the case ZB5.
