# J5. The Java client turns half a surrogate pair into a question mark

**How it showed.** Two different keys named the entity `patient/?`, a value came back changed, and two idempotency keys counted as one. The case is
`lab/cases/J5-lone-surrogates-merge-keys`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Encoding replaced the character before any node could see it.

**Fix.** The client refuses such a key, idempotency key, path or value as `INVALID`. It costs one pass over each string. The TypeScript client already refused
such keys, and escapes such values.

**Test.** `OutcomeTest.halfASurrogatePairIsRefusedWhereverItIs`.

An independent check found that `edit` could then no longer change a part with such an escape ([N101](N101-edit-refuses-an-escaped-half-pair.md)).
