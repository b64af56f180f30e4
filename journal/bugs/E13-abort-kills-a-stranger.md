# E13. Giving a call up killed a stranger's session

**How it showed.** After a fail-over, the new MariaDB server got a `KILL` with the old session's number.

**Who found it.** An independent review of ordinary production set-ups.

**Cause.** That is how the driver aborts a connection.

**Fix.** Only the socket is closed. A session is killed later, and only on the very server that it began on. [The decision](../sessions.md) has the options.

**Test.** `GivenUpCallsTest`, the mutant `kill-by-number-alone`, and the case E13.
