# N963. A password that stays wrong still gets the account blocked (open)

**How it showed.** MariaDB allowed five refusals, and the three nodes' file got the new password a minute late. The account was blocked by then, and stayed so.

**Cause.** Each node tries once at once, and again after 30 s. The server counts refusals in a row, however far apart they are.

**Still open.** No option was built, since each loses by reasoning alone. A longer rest only moves the sixth refusal, and delays the usual change of a password, in which the file is a few seconds early.
Never trying again until the file is saved would hold for up to four nodes. But a directory server's outage is refused in the same words, and would then need an operator on every node.
What is left is to let one node try for all, which needs a way for nodes to share a refusal.

**Test.** The case N963, which is expected to fail.
