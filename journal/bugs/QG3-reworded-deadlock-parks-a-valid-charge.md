# QG3. A reworded deadlock parked a valid charge

**How it showed.** After one deadlock on MariaDB, a valid charge stayed parked as rejected.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** A handler raised the deadlock again as a refusal. MariaDB ends a deadlock at once, so its time showed nothing.

**Fix.** An update that the server refuses while it stands alone is run once more. Asking whether the savepoint is still there was rejected, since a handler's own `ROLLBACK` takes it too, and PostgreSQL has none. Each such rejection costs one more transaction. Refusals that the sieve finds in a crowd are not repeated.

**Test.** `PassingErrorsTest`, and the case QG3.
