# AC4. An event ran on a restored row that a resync had passed

**How it showed.** A mapped table was restored without its fence, in a pause in which a claim and then a part were saved. `verify` and `resync --replace-changed` exited with 0, and the claim went to the insurer from the backup.

**Who found it.** An independent check of the operator's tools.

**Cause.** That of [AC3](AC3-resync-passes-a-restored-table-whose-part-is-queued.md), with an event in place of a department's `write`.

**Fix.** The digest decides wherever the oldest queued update builds on the row.

**Cost.** Such an entity is `different`, and no longer `lagging`.

**Test.** `ExpectedTest.nothingIsToBuildOnARowThatItsDigestShowsAsChanged`, and the case AC4.
