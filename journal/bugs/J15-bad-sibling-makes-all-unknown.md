# J15. One bad update and one broken connection make a whole turn unknown

**How it showed.** One of four callers gave invalid JSON, and the connection broke under their commit. The other three timed out as unknown. The case is
`lab/cases/J15-bad-sibling-makes-all-unknown`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** No refusal by `RequestCheck` was `settled`, so the client repeated the commit until its time-out.

**Fix.** A part that is not JSON or is too large is refused as `settled`, since every version refuses every copy of it. A repeated name (J9) is not: an older
leader may have saved an earlier copy. [N72](N72-repeated-name-makes-siblings-unknown.md) settles that in another way. It costs nothing.

**Test.** `RequestCheckTest`. It used to demand that no such refusal be settled, which is this bug. It now demands the one or the other for each refusal.

An independent check compared the test of JSON with the earlier version's, and found that it has not become stricter.
