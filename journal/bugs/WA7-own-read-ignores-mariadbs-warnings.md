# WA7. A department's read ignored MariaDB's warnings

**How it showed.** A patient with an allergy had no part after an import, and the next update erased the allergy.

**Who found it.** An independent check of the connectors.

**Cause.** A JSON function gives NULL for bad text, and a recursion stops after 1,000 steps, each with only a warning.

**Fix.** Any warning makes the row unfit, or fails the listing. The exception is 1292, which a key of another kind causes.

**Cost.** None.

**Test.** `SilentChangesTest`, and the case WA7.
