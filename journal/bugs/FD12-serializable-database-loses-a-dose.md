# FD12. A serializable database lost a dose

**How it showed.** A procedure read a stock and wrote what was left, for an event and at the counter at once. The stock fell by one.

**Who found it.** An independent check of the connectors.

**Cause.** Every delivery was forced to `READ COMMITTED`.

**Fix.** A delivery follows the account's default level. See [the decision](../department-settings.md).

**Cost.** Strict levels conflict more often. The decision has the figures.

**Test.** `DepartmentSettingsTest`, `PoolerTest`, and the case FD12.
