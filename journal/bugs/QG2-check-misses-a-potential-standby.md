# QG2. The check missed a standby that was only potentially synchronous

**How it showed.** With `synchronous_standby_names = 'east, west'` commits wait for one standby, and `database check` warned of neither.

**Who found it.** An independent check under field conditions.

**Cause.** Every name in the list counted as awaited.

**Fix.** The check compares the number that commits wait for with the number that match. If more match it names them all, since no ordinary account sees which is awaited. Idle slots are named beside them. On MariaDB, a semi-synchronous replica counts as awaited only if it is the only one, which no test shows.

**Test.** `PostgresStandbysTest`, `AsynchronousStandbyTest`, and the case QG2.
