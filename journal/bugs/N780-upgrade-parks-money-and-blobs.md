# N780. After an upgrade, imported rows with money or a BLOB took no update

**How it showed.** Commit cffc0f2 had adopted a PostgreSQL `money` as `"$12.50"`, and a MariaDB `BLOB` as `"hello"`. After the upgrade, `verify` listed those rows as different, and an update of another field was parked.

**Who found it.** Found by an independent tester of upgrades, on real processes.

**Cause.** The fix of W2 gave those types new spellings, and knew nothing of the parts that had the old ones.

**Fix.** A field in the old spelling is accepted while it means the very value that its column holds. That costs a read of such a row before its update.
A new amount must have the new spelling, and so must one whose row is lost. For bytes, see [N884](N884-upgrade-parks-what-was-written-to-mariadb.md). Other locales and types came later, with [N788](N788-upgrade-parks-an-imported-array.md).

**Test.** `ExactValuesTest.aFieldThatAnEarlierVersionAdoptedAsTextMayStayAsItIs`, the mutant `earlier-spelling-is-rejected`, and the case N780.
