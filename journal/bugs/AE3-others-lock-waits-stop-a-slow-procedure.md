# AE3. Others' waits for locks park a slow procedure

**How it shows.** A MariaDB procedure has a `DELETE IGNORE`, and takes 0.6 s. While other sessions queue for a row in another schema, its update is rolled back at every try, and parked as failing. It meets no lock itself.

**Who found it.** An independent check of the fix of YB6, which caused it.

**Cause.** That fix went by the statement's time and by the server's sum of all waits, since a skipped row leaves no other trace.

**Fix.** The server's sum is no longer read. [A probe tells a slow update from a locked one](../hidden-time-outs.md), and a slow one gets a longer wait.

**Test.** `HiddenTimeOutTest`, and the case AE3.
