# N542. A row with an empty key was listed for ever

**How it showed.** By reading, and then in a test on both servers. A mapping had no `key_prefix`, and the table's only key was empty. Each page listed that row again, so `import` and `verify` could never reach the end.

**Who found it.** An independent check, by reading.

**Cause.** A listing goes on after the last key of a page, and the empty key stands for the beginning.

**Fix.** A page that would end with the empty key fails, and says which table to correct. Beside other rows, it is listed as before. It cost nothing.

**Test.** `KeyColumnTest.noPageEndsWithTheEmptyKeyFromWhichTheListingWouldBeginAgain`.
