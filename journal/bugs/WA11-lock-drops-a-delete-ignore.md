# WA11. A lock dropped a DELETE IGNORE

**How it showed.** A cancellation was called applied, and the order stayed.

**Who found it.** An independent check of the connectors.

**Cause.** Under `IGNORE`, the end of a wait for a lock is only a warning.

**Fix.** That warning counts as the error.

**Cost.** See WA9.

**Test.** `SilentChangesTest`, and the case WA11.
