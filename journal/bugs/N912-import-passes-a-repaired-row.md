# N912. An import passed over the row that it had listed for repair

**How it showed.** A row was listed for its long key, and was given a new one that sorts earlier. The next run went on from its bookmark and said that every row was adopted. The entity read as never written.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** The bookmark stopped before an unfit row, which assumed that a repair keeps the key.

**Fix.** Every import now [lists all the keys once more](N885-import-goes-on-in-another-order.md) before it ends. A first fix voided the bookmark at an unfit row, and gave way to that one, which covers more.

**Test.** `ImportCommandTest.aRowThatIsRepairedWithAnEarlierKeyIsAdopted`, the mutant `repaired-row-is-passed-over`, and the case N912.
