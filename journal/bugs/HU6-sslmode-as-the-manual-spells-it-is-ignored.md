# HU6. `sslMode`, as the manual spelled it, was ignored

**How it showed.** With `?sslMode=verify-full`, records went to PostgreSQL in the clear.

**Who found it.** An independent check of adopting the product.

**Cause.** One list of names served both drivers, in any case of letters. A driver drops a name that it does not know. It drops some values too: `ssl=1` on PostgreSQL and `useSSL=TRUE` on MariaDB demand nothing.

**Fix.** Each driver has its own list of names and values. A repeated name, a contradiction and a certificate that the mode would not use are refused too. Respelling was rejected, since a listed `currentschema` would then move to other tables at an upgrade.

**Cost.** A listed database with such a URL is down until `database set`. One whose flaw is harmless stays up.

**Test.** `UrlParametersTest`, which asks the drivers' own parsers about every accepted spelling, and the case HU6.
