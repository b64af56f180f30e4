# N70. A script cannot tell a refusal from an unknown outcome

**How it showed.** By reading: `patch` and `edit` exited with 1 for both, so a script that retries could double an update.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** `Main` had one code for every failure.

**Fix.** An unknown outcome exits with 3, and the help lists the codes. A script that tests for exactly 1 must learn the new code.

**Test.** `ScriptsTest.theExitCodeTellsARefusalFromAnUnknownOutcome`.

An independent check read the fix for ways round it, saw its test fail without it, and found nothing.
