# WA8. Keys of char(n) were imported with their padding

**How it showed.** The patient read as absent, and `verify` exited 0.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL gives such a value with its spaces.

**Fix.** They are trimmed, as for a mapped table.

**Cost.** None.

**Test.** `SilentChangesTest`, and the case WA8.
