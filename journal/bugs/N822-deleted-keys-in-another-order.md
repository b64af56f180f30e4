# N822. An import skipped rows, and said that it had adopted every one

**How it showed.** A key column stopped telling capitals from small letters. The table of deleted keys held both `x` and `X`, so it could not follow. On both servers, `import` then exited with 0 and left a third of the rows out. `verify` uses the same pages to look for rows without a part.

**Who found it.** Found by a developer, by reading the fix of N627.

**Cause.** A page is the union of both tables' next keys. The server sorted that by the old collation, and the next page began after its last key by the new one. An account that may not alter the table has the same two orders.

**Fix.** No page is listed while the two columns sort differently, and the error says what to do. A column that was only widened or renamed keeps its order. The cost is that refusal, and a few queries for each page.
If you imported while `check` said that the key column had changed, run `verify`, and import again if it finds `unknown` rows.

**Test.** `KeyColumnTest.noPageIsListedWhileTheDeletedKeysAreInAnotherOrder` and `butAWiderColumnKeepsItsOrder`, the mutant `pages-in-two-orders`, and the case N822.
