# N700. Mapping another table raised a false alarm

**How it showed.** Under load, `database set` mapped another, empty table. Status then said that the database held the tokens of updates that it was never sent.

**Who found it.** An independent tester, who attacked the fix of N672 on real processes.

**Cause.** That of [N672](N672-new-column-raises-the-alarm.md), whose fix covered only columns.

**Fix.** A missing row is evidence of another update only if a deletion was ever delivered for it. An entity that was once deleted can thus still raise the alarm at such a change, which a resync clears. It costs a transaction with a repeat one more read.

**Test.** `WholeEffectTest.aRepeatUnderAWiderMappingIsNotTakenForAnotherUpdate`, the mutant `new-table-passes-for-another-update`, and the case N700.
