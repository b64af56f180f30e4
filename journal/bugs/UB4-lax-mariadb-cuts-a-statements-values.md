# UB4. A lax MariaDB cut a statement's values

**How it showed.** A dose of 500 was stored as 127, and counted as applied.

**Who found it.** An independent tester, who attacked the fixes of FD13 and TB1.

**Cause.** The first fix of FD13 followed an `sql_mode` that is not strict.

**Fix.** In such a mode, a warning that a value was cut or replaced rejects the update.

**Cost.** One more statement after each of the department's, in the same round trip.

**Test.** `DepartmentSettingsTest`, and the case UB4.
