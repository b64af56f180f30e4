# N124. Resync deletes a row that an earlier version adopted as a deletion, if it had a token

**How it showed.** Commit cffc0f2 imported a row whose column for the whole part was `NULL`, and whose entity had a token in the fence already. After the upgrade, resync deleted the row and exited with 0.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** That version adopted the row as a deletion ([D1](D1-import-whole-part-deletes-rows.md)). With a token, the part is the very one that a real deletion leaves.

**Fix.** A mapped table's `_deleted` table lists every key that a deletion was delivered for. A resync that would delete a row under the token that the row already has now looks there, and is rejected if the key is missing.
A row that was inserted after a real deletion is deleted as before. It costs a query for each such row. An update of such an entity is [N241](N241-update-of-an-adopted-deletion-with-a-token.md).

**Test.** `IndirectWritesTest.aResyncRepeatsOnlyADeletionThatWasDelivered`, the mutant `resync-deletes-undeleted-row`, and the case N124.
