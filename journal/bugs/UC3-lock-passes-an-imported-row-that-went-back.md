# UC3. A lock passed an imported row that had gone back

**How it showed.** A restore brought back an older value of an imported row. A `wait_for` lock was granted, even under the alarm.

**Who found it.** An independent tester, who attacked the fix of [DC5](DC5-wait-says-applied-after-a-failover-lost-it.md).

**Cause.** Such a row has no token, and the wait only looked whether it was there.

**Fix.** While the alarm stands, a row without a token counts as missing. In the 2 s before the alarm it still passes.

**Cost.** Under the alarm, such locks time out for sound rows too.

**Test.** The case UC3.
