# N777. `database check` missed a binary log of statements

**How it showed.** A MariaDB with `binlog_format = STATEMENT` passed `add` and `check`, and then refused every write. Nothing was lost.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** InnoDB cannot log statements under READ COMMITTED, which deliveries use, and the check did not look at that setting.

**Fix.** It reports the setting as a problem, and names the two formats that work.

**Test.** The case N777.
