# N571. A listing still began again if a key sorted before the empty one

**How it showed.** By reading, and then in a test on MariaDB. A mapping had no `key_prefix`, and the table's keys were a tab and the empty text. The page ended with the empty key, which stands for the beginning.

**Who found it.** Found by an independent tester of the fix of N542, by reading.

**Cause.** That fix took the empty key to be the lowest, and so refused only a page with no other. MariaDB pads keys with spaces to compare them, so a tab comes earlier.

**Fix.** Any page whose last key is empty fails, and says which table to correct. It costs nothing.

**Test.** `KeyColumnTest.norDoesAPageOnWhichAnotherKeySortsBeforeTheEmptyOne`.
