# WA5. A versioned table missed a batch's versions

**How it showed.** Of four doses, MariaDB's history kept the last.

**Who found it.** An independent check of the connectors.

**Cause.** A table that is versioned by transaction keeps one version for each.

**Fix.** If the account sees such a table, an entity's updates get separate transactions.

**Cost.** A busy entity's backlog then takes one commit for each update.

**Test.** `SilentChangesTest`, and the case WA5.
