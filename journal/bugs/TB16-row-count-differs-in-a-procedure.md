# TB16. `ROW_COUNT()` differed in a procedure

**How it showed.** A fee for a first visit was charged at each of three visits.

**Who found it.** An independent check of the connectors.

**Cause.** The driver asks for found rows, and the server's own client for changed ones. The server has no default.

**Fix.** A URL may give `useAffectedRows`, and `check` and `add` refuse SQL that uses the count until it does. Changing the default would break procedures that were written for JDBC programs.

**Cost.** A routine that the account may not read is not judged. A listed database goes on with found rows until its URL says otherwise.

**Test.** `DepartmentSettingsTest`, and the case TB16.
