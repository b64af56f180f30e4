# TB3. A resync overwrites a row that `read` shows as changed

**How it showed.** With the department's own statements, a plain resync erased one corrected row and deleted another, and exited 0.

**Who found it.** An independent check of the connectors.

**Cause.** Only a digest could make a row count as changed, and those databases keep none.

**The fix.** Without digests, a row that has had the part and differs from it counts as changed. That covers stand-in stores too.

**Cost.** Such rows need `--replace-changed`.

**Test.** The case TB3. Also `ComparerTest`, and `RepairBesideWritersTest`.
