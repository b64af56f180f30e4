# VA2. A space after a function's name stopped a database

**How it showed.** `CAST (x AS ...)` became a syntax error with the upgrade, and its database was down.

**Who found it.** An independent check of the later fixes to the connectors.

**Cause.** The fix of FD13 took the mode `IGNORE_SPACE` away, which the driver gives to every session.

**Fix.** It stays. It decides only whether a statement can be parsed, and changes no value.

**Cost.** None beside 2fc462dc. Two tests that compare the mode with the default now expect that one addition.

**Test.** `DepartmentSettingsTest.aStatementReadsAndPrintsValuesAsTheDatabaseIsSetTo`, and the case VA2.
