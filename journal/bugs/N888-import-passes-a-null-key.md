# N888. An import passes over a row whose key is `NULL` (open)

**How it showed.** `import` ended with "every row is adopted", though such a row was neither adopted nor listed.

**Who found it.** Found by an independent tester, who attacked the fix of [N830](N830-import-passes-an-empty-key.md).

**Cause.** The listing of a mapped table's keys leaves `NULL` out, since no page can begin after it.

**Still open.** No fix was built. No request can name such a row, so no read is wrong, and Fencepost never touches it.

**Test.** The case N888, which is expected to fail.
