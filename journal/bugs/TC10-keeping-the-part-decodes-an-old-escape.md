# TC10. A resync decoded an old escape

**How it showed.** Commit cffc0f2 had written the letters `\x6869` into a `BLOB`. After an upgrade and a restore, a plain resync turned them into two bytes.

**Who found it.** An independent check of the operator's tools.

**Cause.** A resync replaced a row that was behind without asking whether it may, and only updates look for an escape's letters.

**Fix.** A resync now leaves a row that is behind and has no digest, unless it holds a known part. `--replace-changed` still writes what the escape means.

**Cost.** The operator decides for each such row.

**Test.** The case TC10.
