# N963. A password that was wrong for 30 s got the account blocked

**How it showed.** MariaDB allowed five refusals, and the three nodes' file got the new password a minute late. The account was blocked by then, and stayed so.

**Cause.** Each node tries once at once, and again after 30 s. The server counts refusals in a row, however far apart they are.

**Who found it.** An independent tester.

**What was considered.** A longer rest only moves the sixth refusal, and delays the usual change of a password, in which the file is a few seconds early.
Never trying again until the file is saved would hold for up to four nodes. But a directory server's outage is refused in the same words, and would then need an operator on every node.

**Fix.** Nodes tell each other which databases refuse them, and only the first by name tries again. The others try when it gets in, when their file is saved, or after 15 minutes.
Each node still makes one try of its own, since its file may differ. So three nodes reach five refusals after 150 s, and five nodes at once.

**Cost.** If the first node's file alone stays wrong, another that was refused meanwhile may wait 15 minutes.

**Test.** `LoginsTest.aRefusedPasswordGetsNoFurtherTryWhileAPeerMakesThose`, and the case N963.
