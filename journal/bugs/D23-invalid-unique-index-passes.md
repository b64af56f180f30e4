# D23. An invalid unique index passed the check, and one row overwrote another

**How it showed.** A failed `CREATE UNIQUE INDEX CONCURRENTLY` left its index behind. Import adopted one of a patient's two rows, and an increment wrote it over both.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The check ignored `indisvalid`, and nothing counted the rows that a key met.

**Fix.** The check demands a valid index. Whatever it said, a key with several rows is unfit for an import, and an update or deletion that meets more rows than keys is rejected. It cost nothing.

**Test.** `WholeEffectTest.aKeyThatNamesSeveralRowsIsNeitherAdoptedNorWritten`, the mutant `several-rows-written`, and the case D23.

An independent check read this fix and ran its test, and found no fault.
