# N701. MariaDB cut a number off at its exponent

**How it showed.** `CAST(:value.n AS SIGNED)` of `3E+1` parked its update, and with `INSERT IGNORE` it stored 3.

**Who found it.** An independent tester, who attacked the fix of N622 on real processes.

**Cause.** The fix of [N622](N622-fraction-is-bound-as-text.md) let one such number go as text, to keep its spelling. A cast to a whole number reads text only as far as its digits go.

**Fix.** It goes as text only if it is all that a column or a procedure's argument is given, and otherwise as a number. It costs nothing more.

**Test.** `WholeEffectTest.aStatementGetsAFractionAsANumber`, the mutant `exponent-goes-as-text`, and the case N701.
