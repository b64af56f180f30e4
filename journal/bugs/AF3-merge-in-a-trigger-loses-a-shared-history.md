# AF3. A trigger's MERGE lost versions of a shared row

**How it showed.** As AF2, with a `MERGE` that matched the history's row by `now()`.

**Who found it.** An independent check of the fix of AF2.

**Cause.** That fix's list of ways to meet other rows lacked `MERGE`.

**Fix.** It has it now.

**Cost.** That of AF2.

**Test.** The case AF3. It has no test in the suite of its own.
