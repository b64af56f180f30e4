# N778. Two minus signs cut off a statement's WHERE

**How it showed.** On MariaDB, `UPDATE visits SET n = 5--1 WHERE entity = :entity` passed the check, and changed every row.

**Who found it.** An independent tester of the connectors, by reading. Its case then showed it on real processes.

**Cause.** The comments at a statement's end are cut off, and all that follows `--` counted as one. MariaDB takes it for a comment only before a space. It also runs what stands in `/*! */`.

**Fix.** A statement with either is refused, with the reason. That costs those who used them harmlessly a rewrite, and their updates wait until then.

**Test.** `StatementCheckTest.whatOnlyLooksLikeACommentIsNotCutOff`, the mutant `two-signs-pass-for-a-comment`, and the case N778.
