# DC17. Made-up keys shut out every real one

**How it showed.** After a loop of default Python patches, another caller's first patch with a key got `BUSY`, and would have for up to two days.

**Who found it.** An independent check of the manual's caveats.

**Cause.** Python and TypeScript made up an idempotency key for each call, since HTTP had no write ids.

**Fix.** A key of the form `write-id:TIME:ID` is a write id, and the answers to such keys tell the log's time. They do so only from format 8, since an older node would file the same key differently. A header of its own was rejected: a proxy that dropped it would let a patch run twice.

**What was tried.** At first a new key was dated by whatever answer had come last. An independent check (XA1) showed that shards' times differ after an outage, so that a shared client could be refused four times in a row. The next key is now dated by the refusal itself.

**Cost.** A client's patches before its first answer still have keys that last for days. A loop of large patches can still fill the budget of short-lived receipts, for minutes.

**Test.** `test_made_up_keys_are_dated_once_a_node_has_told_the_time`, the refusals in `openapi.ts`, and the case DC17.
