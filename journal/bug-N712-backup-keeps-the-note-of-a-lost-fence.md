# N712. A backup can keep the note that only the fence was lost

**How it showed.** A lost fence was repaired, and a backup was taken before the next update. After a restore of that backup, resync ran the department's `delete` unasked, for an entity that the restored database never had.

**Who found it.** An independent tester, who attacked the fix of N640 on real processes.

**Cause.** The note that [N640](bug-N640-resync-skips-a-deletion.md) keeps beside the stamp ends only with the next update, so a backup can bring it back.

**Fix.** It is open, and none was built. Asking the operator about every deletion would close it, but after a lost fence some have arrived and some have not, and one answer cannot suit both.
What is left to try is to end the note when the database is resumed, or to give it a number that the shards must know too.

**Test.** The case N712, which is expected to fail.
