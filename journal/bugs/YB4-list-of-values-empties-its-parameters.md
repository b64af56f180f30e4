# YB4. MariaDB emptied the parameters in a list of values

**How it showed.** `WITH r AS (VALUES ('systolic', :value.high))` stored an empty text, and the event was called applied. A `read` of that form found no row.

**Who found it.** An independent check of the connectors.

**Cause.** Where `VALUES` stands for a table, the server sizes its columns when it prepares the statement. It then cuts each argument to that size, with no warning.

**Fix.** Such a list is sent as a union of the same rows, in every statement of a department.

**What failed.** `(SELECT ?)` in place of the parameter is cut as well. Refusing such statements would have stopped those that cast their parameters, and work.

**Cost.** None was measured. The text is changed once, when it is parsed.

**Test.** `SilentChangesTest`, and the case YB4.
