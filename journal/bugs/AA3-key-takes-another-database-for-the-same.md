# AA3. A reused key took another database for the same

**How it showed.** One order was sent to `ward-ap` and, by mistake under the same idempotency key, to `ward-c2`. The second was answered as saved and applied, and never arrived.

**Who found it.** An independent check of the core against every promise.

**Cause.** A receipt's digest has only Java's hash code of a database's name, and those two names have the same.

**Fix.** `init` and `database add` refuse a name that has the hash code of another.

**What was dropped.** A real hash of the name. In an upgrade, an older leader would then refuse the repeat of a saved write, which is worse.

**What remains.** A cluster that already lists two such names keeps the fault.

**Test.** `DatabaseChangesTest.refusesWhatCouldNotWorkAndSaysWhy`, and the case AA3.
