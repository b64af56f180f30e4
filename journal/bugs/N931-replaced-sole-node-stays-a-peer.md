# N931. The guide to replacing a machine left out the step for `peers`

**How it showed.** The only node of a cluster was replaced. At its next start the new node waited for the old one, which its file still listed, and its log gave advice that did not fit. Nothing was lost.

**Who found it.** Found by an independent tester.

**Cause.** That wait is the fix of R5, and must stay: the disk that says that the peer was removed may itself be old. Only the guide to taking a node away said to edit the file.

**Fix.** The guide to replacing says so too, and the log names this case.

**Test.** None, since only words changed. The tester saw the node start with its data once `peers` was empty.
