# TB19. Miscased demands on a login were ignored

**How it showed.** With `channelbinding=require` or `requireauth=scram-sha-256`, a node logged in without either.

**Who found it.** An independent check of the connectors.

**Cause.** That of [HU6](HU6-sslmode-as-the-manual-spells-it-is-ignored.md).

**Fix.** The URL is refused, with the right spelling.

**Test.** `UrlParametersTest`, and the case TB19.
