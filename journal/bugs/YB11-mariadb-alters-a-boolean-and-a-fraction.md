# YB11. MariaDB alters a boolean and a fraction of a second (open)

**How it showed.** `JSON_OBJECT('urgent', :value.urgent)` stored 1 for `true`, and `TIMESTAMP(:value.at)` lost the fraction, with no warning.

**Who found it.** An independent check of the connectors.

**Cause.** The server's protocol has no boolean, and it fixes the precision of that function before it sees the argument.

**Fix.** It is still open. The manual gives forms that keep both. Sending literals in place of parameters would mend it, but would put users' text into the statement.

**Test.** The case YB11, which is expected to fail.
