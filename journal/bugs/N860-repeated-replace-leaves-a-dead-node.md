# N860. A repeated `nodes replace` did not declare a dead node gone

**How it showed.** Two nodes were being replaced, and one of them died. The other's moves waited for it, and `status` pointed to `nodes replace`.
Given again, that said "If it does not answer, it is declared gone" and succeeded, but changed nothing, so the moves went on waiting. `nodes remove --gone` did help.
A lone replacement was not held up in our trial, since a move drops its own silent source.

**Who found it.** Found by an independent tester, by reading.

**Cause.** The wish was taken for granted already if the old node was `leaving`, whether or not it answered.

**Fix.** That holds only while it answers. Otherwise it is declared gone, after the same check of the majorities as on the first call.
So a repeat while the old node is only restarting declares it gone too, as the command's question says.

**Test.** `NodeChangesTest.aRepeatedReplaceDeclaresGoneANodeThatHasDiedSinceAndNoOther`, the mutant `repeated-replace-leaves-a-dead-node`, and `lab/cases/run N860`.
