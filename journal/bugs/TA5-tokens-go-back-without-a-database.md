# TA5. Tokens went back without a database

**How it showed.** An override with `--without-database` went on from a log that had missed two others, and gave lower tokens than they had.

**Who found it.** An independent check of the core.

**Cause.** It leapt once from a ceiling that lacked two leaps.

**Fix.** If a database is silent, the leap begins 2^44 above the clock's figure and above all that the charter knows. That is a guess, and no exact fix exists: see [what old disks can hide](../what-old-disks-can-hide.md).

**Cost.** Some 200 such overrides use up the tokens.

**Test.** `LostDisksTest.anOverrideWaitsForADatabaseThatIsDownUnlessToldNotTo`, and the case TA5. That now judges a grant and not a write, since the fix of DC1 makes the silent database's part unknown.
