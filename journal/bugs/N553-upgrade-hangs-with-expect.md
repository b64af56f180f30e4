# N553. An upgrade to HTTP/2 hung if the request had `Expect: 100-continue`

**How it showed.** `curl --http2` hung on such a request, and Java's `HttpClient` failed.

**Who found it.** An independent tester of the clients.

**Cause.** Armeria answers 101 at once, where RFC 9110 wants the 100 first. The caller then never sends its body.

**Fix.** Such a request is served over HTTP/1, as a server may always choose. Armeria has no setting for that, so `ExpectHeader` takes the header `Upgrade` away in front of Armeria's handler, which it finds by its name.

**Test.** `ExpectHeaderTest`, and the mutant `expecting-request-is-upgraded`.
