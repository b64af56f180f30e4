# WA1. A policy dropped a query, or an event on the mapped table

**How it showed.** A charge was called applied, and nothing was due.

**Who found it.** An independent check of the connectors.

**Cause.** A query is wrapped in a count, which always gives one row. The mapped table was exempt, although an update with only events does not lock its row.

**Fix.** The count's value is heeded, and the table is exempt only if every update has locked its row.

**Cost.** An event that rightly meets no row is parked if a policy on the mapped table may have hidden one.

**Test.** `SilentChangesTest`, and the case WA1.
