# J14. `edit` misjudges what differs

**How it showed.** `edit` took `12.00` and `12` for different, but `1.5` and `1.50` for the same. The example in its help passed every part through jq, which
respells numbers, and so delivered a charge again. The case is `lab/cases/J14-edit-misjudges-what-differs`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Jackson's trees compare two decimals by value, and a decimal with an integer by type.

**Fix.** Numbers differ if their spelling does, so no change is dropped. The example prints only the part that it changes, and the help says why. A command that
prints another part with other digits still has it written, since `edit` cannot know that this was not meant. It costs nothing.

**Test.** `OperatorCommandsTest.editGoesByTheSpellingOfNumbers`.

An independent check passed a part with escapes through `cat`, and nothing was written.
