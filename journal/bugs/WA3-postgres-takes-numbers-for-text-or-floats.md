# WA3. PostgreSQL took numbers for text or floats

**How it showed.** In `FROM (VALUES ...)`, 10.2 was less than 5.1, and `round` made 2 of 2.5.

**Who found it.** An independent check of the connectors.

**Cause.** Every `VALUES` passed for an insert's. Among a function's forms, the server prefers the one for floats.

**Fix.** A `VALUES` in brackets is a source, and a number that would be a float is cast to `numeric` too.

**Cost.** None was measured.

**Test.** `SilentChangesTest`, and the case WA3.
