# N885. An import passed over rows when its keys got another order

**How it showed.** An import was interrupted, and the key column got another collation or type. The next run went on from its place in the new order, and said that every row was adopted. Half of the patients then read as never written.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** An import's place is only a key, and so is the start of each of its pages.

**Fix.** Before an import ends, it lists all the keys once more, and adopts whatever has no part. So the order would have to change during both passes for a row to be missed.
That costs a second listing in each import, with one question to the shards for every 1,000 keys. No row is read twice, and `--rate` counts only the rows that this pass finds.

**Test.** `ImportCommandTest.noRowIsPassedOverThoughTheKeysGetAnotherOrder`, the mutant `import-looks-only-once`, and the case N885.
