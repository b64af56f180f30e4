# N720. A policy on the ready-made table parked entities after a failover

**How it showed.** The policy hid nothing. After the leader was killed, each entity whose update was offered again was parked.

**Who found it.** An independent tester, who attacked the fix of N572 on real processes.

**Cause.** A repeat reads its row, and the fix of [N572](N572-policy-behind-a-view-or-on-the-ready-made-table.md) refused every read of such a table.

**Fix.** A read is refused only if it asks for values, and some row has no token, and so may be hidden. It costs nothing.

**Test.** `WholeEffectTest.aPolicyOnTheReadyMadeTableStopsNoRepeatAndNoReadOfTokens`, the mutant `policy-stops-every-read`, and the case N720.
