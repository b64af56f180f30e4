# MB6. The search for lax code missed an accent and a comment

**How it showed.** On MariaDB a dose of 500 was stored as 127, and called applied. One procedure was named `créer` and called as `creer`. In another, a comment that ended in `delete` stood on the line before `IGNORE`.

**Who found it.** An independent check of [the search for code that cuts values](../code-that-cuts-values.md).

**Cause.** The server ignores the accents in a routine's name, and the search did not. It also took a line's end for the space in `DELETE IGNORE`.

**Fix.** Names are compared without accents, and only `DELETE IGNORE` on one line is excused.

**Test.** `MariaDbCutsTest`, and the case MB6.
