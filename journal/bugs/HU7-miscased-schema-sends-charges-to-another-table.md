# HU7. A miscased schema sent charges to another table

**How it showed.** With `?currentschema=north`, a charge counted as delivered and lay in `public`.

**Who found it.** An independent check of adopting the product.

**Cause.** That of [HU6](HU6-sslmode-as-the-manual-spells-it-is-ignored.md).

**Fix.** The URL is refused, with the right spelling.

**Test.** `UrlParametersTest`, and the case HU7.
