# AE3. Others' waits for locks park a slow procedure (open)

**How it shows.** A MariaDB procedure has a `DELETE IGNORE`, and takes 0.6 s. While other sessions queue for a row in another schema, its update is rolled back at every try, and parked as failing. It meets no lock itself.

**Who found it.** An independent check of the fix of YB6, which causes it.

**Cause.** That fix goes by the statement's time and by the server's sum of all waits, since a skipped row leaves no other trace.

**Why the fix of YB6 stays.** Without it such an update can be lost. With it the update is kept, and tried again by itself.

**An option that was not built.** After each such verdict the wait for locks could double. A statement that ends sooner than its wait cannot have met a time-out.

**Test.** The case AE3, which is expected to fail.
