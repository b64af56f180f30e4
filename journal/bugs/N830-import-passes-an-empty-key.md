# N830. An import passed over a ready-made row whose key is empty

**How it showed.** `import` ended with "every row is adopted", though such a row was neither adopted nor listed. No request can name that key, so no read was wrong.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The first page of a ready-made table holds the keys after the empty one.

**Fix.** The import's first page asks for that row too. It is listed as a row that cannot become a part, as in a department's own table, and the import stays open until it is corrected. It costs one more read in each run.

**Test.** `ImportCommandTest.aReadyMadeRowWithAnEmptyKeyKeepsTheImportOpen`, on both servers, and the mutant `empty-key-passed-over`.
