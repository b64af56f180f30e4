# N912. An import passed over the row that it had listed for repair

**How it showed.** A row was listed for its long key, and was given a new one that sorts earlier. The next run went on from its bookmark and said that every row was adopted. The entity read as never written.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The bookmark stopped before an unfit row, which assumed that a repair keeps the key.

**Fix.** Before it lists the first unfit row, the command voids the bookmark and waits until the shards show that. The next run goes through all the keys. Nodes of earlier versions need no change for this. A bookmark that the command of an earlier version has left is still trusted, so run `import` once more if you changed a key under that version.

**Test.** `ImportCommandTest.aRowThatIsRepairedWithAnEarlierKeyIsAdopted`, the mutant `bookmark-outlasts-an-unfit-row`, and the case N912.
