# N721. A number with an exponent was taken for bits, or lost its spelling

**How it showed.** `3E+1` became 860171057 in a `BIT(32)` column. Through `INSERT ... SELECT`, or before `ON DUPLICATE KEY`, a text column got `30`.

**Who found it.** An independent tester, who attacked the fix of N701 on real processes.

**Cause.** The fix of [N701](N701-exponent-is-cut-off.md) sent it as text to any column, and a `BIT` takes the bytes of text. It also knew too few forms of statement.

**Fix.** Such a number goes as a plain decimal if it may go to a `BIT` that the statement names. The first fix rejected it, which was [N731](N731-bit-flag-parks-a-double.md). The two forms keep the spelling.

**Test.** `WholeEffectTest.aNumberWithAnExponentKeepsItsSpellingAsTextAndIsNotTakenForBits`, the mutant `exponent-taken-for-bits`, and the case N721. The first fix had let the case accept a parked update. An independent check found that too weak, and it is as its finder wrote it again.
