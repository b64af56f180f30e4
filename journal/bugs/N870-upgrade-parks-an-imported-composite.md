# N870. After an upgrade, imported rows with some composites take no update (open)

**How it showed.** Commit cffc0f2 had adopted a composite that holds an array. After the upgrade, an update of another field was parked.

**Who found it.** The developer of the fix of [N788](N788-upgrade-parks-an-imported-array.md), by reading. Its case then showed it on real processes.

**Cause.** That of [N780](N780-upgrade-parks-money-and-blobs.md): such a value is now spelled as the server's text, and the part keeps it as JSON.

**Still open.** There are two kinds. The update is kept in both, and its message names the column.

- The old spelling could mean two values, so no exact fix is possible. That holds for an array whose bounds do not begin at 1, and for an array of JSON with an element that is itself an array or JSON's `null`.
- No comparison was built for a composite that holds JSON, arrays or an `hstore`, nor for an array of those, of arrays or of `hstore`. It would have to relate the server's text for every inner type to its JSON.

**Test.** The case N870, which is expected to fail.
