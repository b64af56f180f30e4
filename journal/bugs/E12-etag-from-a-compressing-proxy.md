# E12. An ETag from a compressing proxy was refused

**How it showed.** A caller sent `W/"7"` back as it had got it, and its patch got a 400 that did not name the cause.

**Who found it.** An independent trial of other tools' known bugs.

**Cause.** `If-Match` took only strong tags.

**Fix.** A weak tag is taken too. It names the entity's version, which no compression changes.

**Cost.** None.

**Test.** `HttpApiTest`, and the case E12.
