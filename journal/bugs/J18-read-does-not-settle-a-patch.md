# J18. The 504's own advice doubles a patch

**How it showed.** A 504 said "Read the entity to find out". The read lacked the patch, which was saved afterwards. The case is
`lab/cases/J18-read-does-not-settle-a-patch`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The advice was wrong. A patch has no token, so nothing stops a copy that still waits somewhere, and without a key its caller cannot name it.

**Fix.** The outcome was rightly unknown, and stays so. The 504, the server's other errors, both clients and their pages now say that only a repeat with a key
settles a patch. It costs nothing.

**Test.** `CopiesTest.theCallerOfALostPatchWithoutAKeyIsNotToldToReadOrRepeat`.

An independent check read the fix and its test, and found nothing.
