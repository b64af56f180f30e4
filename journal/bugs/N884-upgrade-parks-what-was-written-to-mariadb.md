# N884. After an upgrade, what cffc0f2 had written to MariaDB was parked or respelled

**How it showed.** Commit cffc0f2 had put JSON or a number into a `BLOB`, and `true` into a `CHAR(1)`. After the upgrade, an update of another field was parked, and so was a queued one with new text for a `BLOB`.
In a `VARCHAR`, such an update silently turned `1` into `true`.

**Who found it.** Found by an independent tester of upgrades, who attacked the fix of [N780](N780-upgrade-parks-money-and-blobs.md).

**Cause.** The fix of W2 took only hexadecimal digits for bytes, and wrote a truth value as a word. That of N780 made room only for unchanged strings.

**Fix.** Both are written as cffc0f2 wrote them: a field's text in UTF-8, and `1` or `0`. A column that already holds the word keeps it while its field is unchanged, which costs a read of each row that has such a field.
Text with U+FFFD is still refused for bytes, since that is how cffc0f2 misread them (W2), and so is a malformed `\x`. A string that is well-formed hexadecimal means those bytes, even if cffc0f2 stored it letter for letter.

**Test.** `ExactValuesTest.anotherSpellingIsAppliedAndAnotherValueIsRejected` and `aTruthValueInTextKeepsTheSpellingThatItHas`, the mutants `misread-bytes-are-written` and `flag-is-respelled`, and the case N884.
Three expectations that plain text or `true` is rejected demanded this bug. Each type now has another value that must still be rejected.
