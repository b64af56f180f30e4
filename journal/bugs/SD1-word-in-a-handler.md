# SD1. A word in a handler hid a swallowed error

**How it showed.** On MariaDB, a charge that its table refused was called applied. The procedure's handler turned the error into a warning, or had a `RESIGNAL` in a comment.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The word `SIGNAL`, `RESIGNAL` or `RAISE` after a handler was taken for proof that it raises the error again.

**Fix.** The word must begin a statement, outside comments and strings, and must not raise a state of class 01. A handler itself still counts even in a comment, which errs towards watching.

**Left as it was.** The check also saw a swallowed `CALL` of a missing procedure go unseen, and on PostgreSQL an error in a function that sets `client_min_messages`.

**Test.** `SwallowedErrorTest.oneThatOnlySeemsToMayNot`, and the case SD1.
