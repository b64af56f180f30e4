# D16. Two databases could be mapped to one table

**How it showed.** Two databases had different columns of `patients`. Deleting one's part deleted the row, and with it the other's acknowledged allergy.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only fence tables were compared.

**Fix.** `init`, `add` and `set` refuse a mapped table that another listed database has, and nothing forces it. Two that share a table already still start, and can be removed. It cost nothing else.

**Test.** `DatabaseChangesTest.aMappedTableHasOneDatabaseButTwoThatShareOneCanStillBeRemoved`, the mutant `mapped-table-shared`, and the case D16.

That is told from the addresses, so a second address for one server got past it. An independent check added a second test: the check of `add` and `set` now asks the server of each listed database whose table has the same name which table that is, and finds a problem if it is the same one.
That costs a connection to each, and up to 12 s if one is silent. That `--force` and `init` got past it is [N244](N244-shared-table-by-force-or-init.md). See `GuideExamplesTest` and `WholeEffectTest.aTableHasOnePlaceHoweverItIsNamed`.
