# N672. Mapping one more column raised a false alarm

**How it showed.** Under load, `database set` mapped an empty column whose field the parts had. Status then said that the database held the tokens of updates that it was never sent.

**Who found it.** An independent tester, who attacked the fix of N440 on real processes.

**Cause.** Updates that were delivered but not yet trimmed are offered again. The fix of [N440](N440-lost-token-is-drawn-again.md) compared them with their rows under the new mapping.

**Fix.** A column that is `NULL` is no evidence of another update. The cost is that [N442](N442-lost-token-meets-a-statement.md) also covers a lost update that differs from the new one only by its `NULL`s.
After `set --overwrite-columns` the alarm can still come, for a row that does differ from its part.

**Test.** `WholeEffectTest.aRepeatUnderAWiderMappingIsNotTakenForAnotherUpdate`, the mutant `new-column-passes-for-another-update`, and the case N672.
