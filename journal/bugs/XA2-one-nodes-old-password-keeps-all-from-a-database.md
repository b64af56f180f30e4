# XA2. One node's old password kept all from a database

**How it showed.** No update had arrived after 140 s, though two nodes had the right password.

**Who found it.** An independent tester, who tried to break the fix of N963.

**Cause.** The other nodes left the next try to the overlooked one, and rested for 15 minutes.

**Fix.** See [N963](N963-wrong-password-blocks-the-account.md).

**Test.** The case XA2.
