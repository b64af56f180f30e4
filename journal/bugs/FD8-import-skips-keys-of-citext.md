# FD8. An import skipped keys of type `citext`

**How it showed.** The import and `verify` exited 0, but 259 of 300 rows with a capital read as absent.

**Who found it.** An independent check of the connectors.

**Cause.** The extension's schema was off the search path. So a page compared keys as text, but sorted them as `citext`.

**Fix.** Keys are compared with their type's own operators. And on both servers each page must agree with a count of its stretch of keys, in the same snapshot. One count at the end of the import was ruled out: rows come and go meanwhile, and counting a large table outlasts a call.

**Cost.** Each page of a mapped table reads its keys twice, within the same round trips.

**Test.** `UnseenRowsTest`, and the case FD8.
