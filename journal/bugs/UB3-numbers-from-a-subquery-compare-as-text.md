# UB3. Numbers from a subquery compared as text

**How it showed.** Two parameters that met behind a `WITH` were still compared as text.

**Who found it.** An independent tester, who attacked the fixes of FD13 and TB1.

**Cause.** Casts were tried one at a time, and neither was accepted alone.

**Fix.** They are tried all together, singly and in pairs.

**Test.** `DepartmentSettingsTest`, and the case UB3.
