# N990. A restore dropped a field that the department never stores

**How it showed.** `write` took the whole part and stored it without one field, and `read` selected that column. The row changed after the backup. The restored cluster adopted it, and the field was gone without a word, although the backup had it.

**Who found it.** A developer, whose case for a known refusal (N988) said `gone` when it should not have.

**Cause.** The statements' text said that the column holds the whole value. That was believed before the note of [LC2](LC2-restore-cannot-adopt-a-row-whose-read-lacks-a-field.md), which had seen otherwise. A row that was an empty object was believed likewise.

**Fix.** Where the note lists anything as withheld, it decides. A row without a note is still judged by the text.

**Test.** `RowOverlayTest.aFieldThatIsNeverStoredIsNotTakenForRemovedThoughTheReadSelectsOneColumn`, and the case N990.
