# J13. "Never written" may be cached

**How it showed.** A read's 404 had no `Cache-Control`, so a cache in front of the nodes could repeat it after an acknowledged write. The case is
`lab/cases/J13-not-found-may-be-cached`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Only the 200 of an entity had the header.

**Fix.** The server puts `Cache-Control: no-store` on every answer. It costs those bytes.

**Test.** `CrossSiteTest.noAnswerMayBeCachedOrEmbedded`.

An independent check read the fix and its test, and found nothing.
