# J10. Conditions in a request are silently ignored

**How it showed.** A patch with `If-None-Match: *` overwrote an entity, and so did one with `?if_version=OLD` and a commit with an old `If-Match`. The case is
`lab/cases/J10-conditions-silently-ignored`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only `If-Match` on a patch was read, and the rest of a query was dropped.

**Fix.** Any other `If-` header or query parameter gets 400. A read may have `If-None-Match` or `If-Modified-Since`, since a full answer to those is never
wrong. The cost: a caller that adds a parameter of its own, to defeat a cache, is refused.

**Test.** `EntityRequestsTest.refusesAQueryThatItWouldIgnore` and `refusesAConditionThatItWouldNotCheck`. One row of that class expected `a?b` to read the
entity `a`, which is this bug. It now has a query that is allowed.

An independent check read the fix and its test, and found nothing.
