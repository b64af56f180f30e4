# WA9. A strict MariaDB cut a value with a warning

**How it showed.** `JSON_TABLE` and `INSERT IGNORE` stored 40000 as 32767, and the wait said applied.

**Who found it.** An independent check of the connectors.

**Cause.** A strict mode was taken for proof that nothing is cut.

**Fix.** The warnings are read after each of the department's statements, in every mode.

**Cost.** One more statement after each, in the same round trip.

**Test.** `SilentChangesTest`, and the case WA9.
