# J12. One idempotency key, from Java and over HTTP, runs twice

**How it showed.** A charge under `røntgen-7731`, sent from Java and repeated in UTF-8 over HTTP, took effect twice. The case is `lab/cases/J12-one-key-runs-twice`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The header was read as Latin-1.

**Fix.** A node refuses an `Idempotency-Key` header that is not ASCII, as the TypeScript client already did. To read it as UTF-8 would have doubled the patches
of clients that send Latin-1, and any that is repeated across an upgrade. The cost: HTTP callers with such keys must encode them.

**Test.** `EntityRequestsTest.refusesAKeyWhoseEncodingItCannotKnow`.

An independent check read the fix and its test, and found nothing.
