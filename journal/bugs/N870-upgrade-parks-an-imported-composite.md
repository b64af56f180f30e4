# N870. After an upgrade, imported rows with some composites took no update

**How it showed.** Commit cffc0f2 had adopted a composite that holds an array. After the upgrade, an update of another field was parked.

**Who found it.** The developer of the fix of [N788](N788-upgrade-parks-an-imported-array.md), by reading. Its case then showed it on real processes.

**Cause.** That of [N780](N780-upgrade-parks-money-and-blobs.md): such a value is now spelled as the server's text, and the part keeps it as JSON.

**Fix.** The server's text of a composite or an array is taken apart, at any depth, and compared with the JSON. A field that means what its column holds leaves that as it is.
Comparing the field with that of the replaced part would have helped only once, since only the first update after an upgrade carries that part.

**What remains.** Some old spellings could mean two values, so no exact fix is possible. That holds for an array whose bounds do not begin at 1, for JSON's own `null`, and for a JSON array as an array's element.
The update is kept, and its message names the column.

**Test.** The case N870, and `ExactValuesTest`.
