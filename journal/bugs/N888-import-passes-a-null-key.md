# N888. An import passes over a row whose key is `NULL`

**How it showed.** `import` ended with "every row is adopted", though such a row was neither adopted nor listed.

**Who found it.** Found by an independent tester, who attacked the fix of [N830](N830-import-passes-an-empty-key.md).

**Cause.** The listing of a mapped table's keys leaves `NULL` out, since no page can begin after it.

**Fix.** Before an import ends, it asks whether any key is `NULL`. If so, it lists that, and stays open. To fail the listing instead, as for an empty key, would also have stopped `verify` on tables that were imported long ago.

**Cost.** One query for each import. A table in which some rows rightly have no key must be mapped through a view without them.

**Test.** `ImportCommandTest.aRowWithoutAKeyKeepsTheImportOpen`, and the case N888.
