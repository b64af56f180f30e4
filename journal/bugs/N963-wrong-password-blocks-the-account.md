# N963. A password that was wrong for 30 s got the account blocked

**How it showed.** MariaDB allowed five refusals, and the three nodes' file got the new password a minute late. The account was blocked by then, and stayed so.

**Cause.** Each node tries once at once, and again after 30 s. The server counts refusals in a row, however far apart they are.

**Who found it.** An independent tester.

**What was considered.** A longer rest only moves the sixth refusal, and delays the usual change of a password, in which the file is a few seconds early.
Never trying again until the file is saved would hold for up to four nodes. But a directory server's outage is refused in the same words, and would then need an operator on every node.

**Fix.** Nodes tell each other which databases refuse them, and only the one that was refused first tries again. The others try when it gets in, when their file is saved, or after four times their usual rest.
Each node still makes one try of its own, since its file may differ. So three nodes reach five refusals after 120 s, and five nodes at once.

**What was tried.** At first the lowest name tried, and the others waited 15 minutes. An independent check (XA2) showed that one overlooked node then kept two with the right password from the database.

**Cost.** If that node's password alone stays wrong, the others get in after 120 s, and not 30.

**Test.** `RefusedLoginsTest`, `LoginsTest.aRefusedPasswordRestsAStepLongerWhileAPeerTriesItsOwn`, and the cases N963 and XA2.
