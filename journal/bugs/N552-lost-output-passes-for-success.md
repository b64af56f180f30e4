# N552. A command whose output was lost exited with 0

**How it showed.** `fencepost get KEY >/dev/full` exited with 0, so a script took an empty file for the record.

**Who found it.** An independent tester of the clients.

**Cause.** Java's standard output swallows its errors, and nobody asked for them.

**Fix.** Every command that would exit with 0 asks, and exits with 74 if its output was lost. `patch` and `edit` exit with 3 then, because a script may repeat them blindly after any other failure. A command that fails anyway keeps its own code.

**Test.** `OperatorCommandsTest.lostOutputIsNoSuccessAndNoRefusal`, and the mutant `lost-output-is-a-success`.
