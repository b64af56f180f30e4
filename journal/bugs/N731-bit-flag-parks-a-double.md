# N731. A BIT column parked a number that was meant for another

**How it showed.** `5.0E-4` was rejected on its way to a `DOUBLE`, because the table had a `BIT(1)` too.

**Who found it.** An independent tester, who attacked the fix of N721 on real processes.

**Cause.** The first fix of [N721](N721-exponent-into-bit-or-select.md) rejected such a number wherever it might go to a `BIT`.

**Fix.** It goes there as a plain decimal, and is rejected only if it is beyond one. A number within an expression is left alone, as an independent check then asked. The columns of a simple `INSERT ... SELECT` now count as shown. Where a statement on such a table shows no column, text gets the plain spelling.

**Test.** `WholeEffectTest.aNumberWithAnExponentKeepsItsSpellingAsTextAndIsNotTakenForBits`, and the case N731.
