# AA3. A reused key took another database for the same

**How it showed.** One order was sent to `ward-ap` and, by mistake under the same idempotency key, to `ward-c2`. The second was answered as saved and applied, and never arrived.

**Who found it.** An independent check of the core against every promise.

**Cause.** A receipt's digest has only Java's hash code of a database's name, and those two names have the same.

**First fix.** `init` and `database add` refused a name that had the hash code of another. A real hash was dropped then, because in a rolling upgrade an older leader would have refused the repeat of a saved write. A cluster that already listed two such names kept the fault.

**Fix.** Since format 9 no older leader is left. A receipt's digest has a 64-bit hash of each name, in a field of its own, and any two names are allowed again. A receipt without that field is compared in the old way.

**What remains.** A receipt from before the upgrade cannot tell such names apart until it expires, which takes two days at most by default.

**Test.** `OutcomesTest`, and the case AA3.
