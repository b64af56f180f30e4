# N896. After an upgrade, a value that looks like an escape gets that meaning

**How it showed.** Commit cffc0f2 had written the six letters `\x6869` into a MariaDB `BLOB`. After the upgrade, an update of another field turned them into the two bytes `hi`. A `jsonb` of `{"$json":"1"}` likewise became `1`.

**Who found it.** Found by an independent tester of upgrades.

**Cause.** The fix of W2 needed spellings for bytes, and for what JSON cannot say. Before it they were ordinary values.

**No exact fix is possible.** Take a second history, in which the column holds those letters and an application now really asks for the two bytes. The update and the row are the same in both, and neither says which version wrote the field.
Undoing that fix would corrupt every binary column again. `verify` lists such a row as `different` until its next update.

**Fix.** Both histories are refused. If a row has no digest in its fence, and a column holds the very letters of an escape that the update brings, the update is parked as a changed row.
A flag for each database, to be cleared by a whole `verify`, was planned. The digest says the same for each row, and the row is read under its lock anyway.
The comparison with the replaced part was expected to be enough, but the case still failed, presumably because its update is committed before the upgrade has ended, and so carries no such part.

**Cost.** One `reconcile` for each such row. A repair that keeps the part still stores what the escape means, and an escape inside a composite is not looked for.

**Test.** `EscapeLettersTest`, and the case N896, which now accepts a parked update if one decision then delivers it.
