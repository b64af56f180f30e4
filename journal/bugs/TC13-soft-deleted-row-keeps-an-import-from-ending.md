# TC13. A row that was marked as deleted kept an import from ending

**How it showed.** `keys` listed a row for which `read` gives nothing, as the manual allows, and every import exited 1.

**Who found it.** An independent check of the operator's tools.

**Cause.** A listed key without a row always counted as a flaw.

**Fix.** For a department's own statements it does not, since `read` defines what the database holds.

**Cost.** Only `check` notices a `read` that cannot find the keys that are listed, and it tries only the first few.

**Test.** `ImportTest`, and the case TC13.
