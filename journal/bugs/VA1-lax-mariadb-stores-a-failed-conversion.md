# VA1. A lax MariaDB converted a value to another

**How it showed.** Under an `sql_mode` that is not strict, `CAST('2,5' AS DECIMAL)` stored 2.00, and the update was called applied. Commit 2fc462dc had parked it.

**Who found it.** An independent check of the later fixes to the connectors.

**Cause.** Since FD13, a department's statement runs in its own mode. The fix of UB4 rejects a value that a column cuts, but did not know the warnings of conversions.

**Fix.** Those warnings reject the update too.

**Cost.** None beside 2fc462dc.

**Test.** `DepartmentSettingsTest.norDoesItConvertAValueToAnother`, and the case VA1.
