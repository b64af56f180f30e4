# FD13. Zero drew no number in a department's statement

**How it showed.** Twenty upserts that gave 0 for an `AUTO_INCREMENT` column left one row.

**Who found it.** An independent check of the connectors.

**Cause.** `NO_AUTO_VALUE_ON_ZERO`, which a mapped table needs, was set for the whole transaction.

**Fix.** A department's statements run in the session's own `sql_mode`, without the driver's additions. See [the decision](../department-settings.md).

**Cost.** Two more statements around each run of them, in the same round trip. A mode that is not strict at first let a dose of 500 be stored as 127, which an independent tester found. Such a server is now asked for its warnings after each statement.

**Test.** `DepartmentSettingsTest`, and the case FD13.
