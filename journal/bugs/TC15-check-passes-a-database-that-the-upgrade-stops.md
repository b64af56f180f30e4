# TC15. `database check` passed a database that the upgrade stopped

**How it showed.** After an upgrade, a MariaDB account without `ALTER` took no updates while `check` exited 0. On PostgreSQL, a fence with rights on single columns was called missing.

**Who found it.** An independent check of the operator's tools.

**Cause.** A pending migration was only a warning. Rights were asked of the whole table, and a row's place needs that.

**Fix.** `check` fails while deliveries do. Rights on columns count, and places are used only with a right on the table.

**Test.** `DepartmentSettingsTest`, and the case TC15.
