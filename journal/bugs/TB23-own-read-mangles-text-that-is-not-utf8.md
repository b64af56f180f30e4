# TB23. A department's `read` mangled text that was not UTF-8

**How it showed.** MariaDB gave a JSON object as bytes in latin1, and the import adopted a replacement character for each letter beyond ASCII.

**Who found it.** An independent check of the connectors.

**Cause.** The driver decodes such bytes without an error.

**Fix.** A row with such bytes is unfit, and such a key fails the listing.

**Cost.** The department must convert those columns in its statement.

**Test.** `OwnReadsTest`, and the case TB23.
