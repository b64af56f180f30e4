# VB2. Keeping rows erases a field that statements never wrote

**How it showed.** Own statements got a further column. `reconcile --all --keep row` made every saved allergy null.

**Who found it.** An independent tester, who tried to break an earlier fix.

**Cause.** The earlier fix knew only mapped columns.

**The fix.** With own statements, `--all` erases no saved value. After a change of `write` it changes none of an older part, since a new column may have a default.

**Cost.** Such entities must be named one by one.

**Test.** The case VB2. Also `SidesTest`.
