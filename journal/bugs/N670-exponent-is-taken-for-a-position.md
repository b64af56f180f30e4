# N670. A number with an exponent was taken for an ENUM's position

**How it showed.** `1E+1` went through `CAST(... AS CHAR)` into `ENUM('0', ..., '9')`, and `'9'` was saved.

**Who found it.** An independent tester, who attacked the fix of N622 on real processes.

**Cause.** The fix of [N622](N622-fraction-is-bound-as-text.md) bound it as a decimal, which the server spells `10`. The search for positions judged the spelling that the part has.

**Fix.** Both spellings are judged. It costs nothing.

**Test.** `WholeEffectTest.aStatementGetsAFractionAsANumber`, the mutant `respelled-number-taken-for-position`, and the case N670.
