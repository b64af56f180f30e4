# N245. An import and a patch took a blank part for a part

**How it showed.** By reading, and then in a test: another import skipped a row that commit cffc0f2 had adopted as a deletion ([D1](D1-import-whole-part-deletes-rows.md)), so its entity went on reading as if it had no row.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** Such a part counted as none for updates, but not for an import, nor for the unknown parts that a patch's answer lists.

**Fix.** It counts as none for both. It cost nothing.

**Test.** `BlankPartTest.anotherImportAdoptsTheRowOfTheBlankPartAloneAndUntilThenItIsUnknown`.
