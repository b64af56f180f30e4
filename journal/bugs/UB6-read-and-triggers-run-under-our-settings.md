# UB6. Reads and triggers ran under Fencepost's settings

**How it showed.** A department's `read`, and its trigger on a mapped table, ignored the database's `IntervalStyle`.

**Who found it.** An independent tester, who attacked the fixes of FD13 and TB1.

**Cause.** Only statements that write were given the department's settings.

**Fix.** Both get them, but for the few that Fencepost needs there. See [the decision](../department-settings.md).

**Cost.** A part that was imported in the other style now differs from what `read` gives.

**Test.** `DepartmentSettingsTest`, and the case UB6.
