# TA9. A patch tripled characters that it never touched

**How it showed.** An increment in a part of 400 kB was refused as too large.

**Who found it.** An independent check of the promises.

**Cause.** The patched part was written with two escapes for each character beyond U+FFFF.

**Fix.** Those are written as UTF-8. Half a pair stays an escape.

**Cost.** None.

**Test.** `PartPatcherTest.wholeCharactersKeepTheirSizeAndHalvesStayEscaped`, and the case TA9.
