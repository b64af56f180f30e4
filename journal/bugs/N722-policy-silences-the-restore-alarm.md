# N722. The same policy turned the alarm for a restore off

**How it showed.** After a restore from a backup, status showed the database as up, with no alarm.

**Who found it.** An independent tester, who attacked the fix of N572 on real processes.

**Cause.** That of [N720](N720-policy-parks-after-a-failover.md): the witnesses could not be read.

**Fix.** That of N720. Tokens alone are always read. A row that the policy does hide then raises the alarm.

**Test.** `WholeEffectTest.aPolicyOnTheReadyMadeTableStopsNoRepeatAndNoReadOfTokens`, the mutant `policy-stops-every-read`, and the case N722.
