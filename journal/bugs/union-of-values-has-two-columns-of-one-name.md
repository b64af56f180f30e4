# A union with a list of values was refused on MariaDB

**How it showed.** `check` refused `... UNION VALUES (:entity, :value.a), (:entity, :value.b)` with "Duplicate column name".

**Who found it.** An independent check of the connectors. The fix of YB4 had caused it.

**Cause.** Such a list is rewritten as a union in brackets. The server makes a table of that, and names each column after the first row's text.

**Fix.** Behind a set operator, the first row's columns get names of their own. The union takes its names from its first query, so nobody sees them.

**Cost.** None.

**Test.** `SilentChangesTest`, in `aListOfValuesInAUnionMayHaveSeveralParametersInARow`.
