# N896. After an upgrade, a value that looks like an escape gets that meaning (open)

**How it showed.** Commit cffc0f2 had written the six letters `\x6869` into a MariaDB `BLOB`. After the upgrade, an update of another field turned them into the two bytes `hi`. A `jsonb` of `{"$json":"1"}` likewise became `1`.

**Who found it.** Found by an independent tester of upgrades.

**Cause.** The fix of W2 needed spellings for bytes, and for what JSON cannot say. Before it they were ordinary values.

**Still open.** No exact fix is possible. Take a second history, in which the column holds those letters and an application now really asks for the two bytes. The update and the row are the same in both, and neither says which version wrote the field.
Undoing that fix would corrupt every binary column again. `verify` lists such a row as `different` until its next update.

**Test.** The case N896, which is expected to fail.
