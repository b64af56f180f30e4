# LC2. After a restore, a recently updated patient could not be read

**How it showed.** `read` was `SELECT get_patient(:entity)`, and the part had a field that this does not give. After a restore the row was not adopted, and the command advised deleting it, although it held an allergy that the backup lacked.

**Who found it.** A trial of the product as a new user.

**Cause.** A field that the row lacks was either removed after the backup, or is never given. Fencepost told the two apart by the text of the statement, and a function's call says nothing.

**Fix.** The reading that [follows each write](../guarding-own-statements.md) notes the hashes of the paths that were written and not given back. Those fields are kept, and the others count as removed. Fields that are left out within an array have no place once the array has changed, so such a row is still refused, and `database check` warns of that. The advice to delete is gone.

**Test.** `RowOverlayTest.theReadingAfterTheLastWriteTellsARemovedFieldFromOneThatIsNeverGiven`, two tests of `ReadGuardTest`, and the case LC2.
