# X9. `database check` read an endless file

**How it showed.** With `sslrootcert=/dev/zero` in the URL, an idle node still used a whole core 25 s after the check.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The fix of [H1](H1-any-file-to-any-host.md) kept passwords and client keys to one folder, but let certificates come from anywhere, and no file had a limit.

**Fix.** Every file that a description names comes from `password_folder`, and must be an ordinary file of at most 1 MiB. A listed database whose certificate lies elsewhere is down after an upgrade, with the reason, until `database set` names a copy or a link in that folder.

**Test.** `CredentialsTest.onlySmallOrdinaryFilesAreRead`, `ConnectionPolicyTest` and the case X9. One row of `ConnectionPolicyTest` demanded that a certificate outside the folder be allowed, which is this bug. It now names one inside.

An independent check read the fix and the changed row, and agrees that the old row demanded the bug.
