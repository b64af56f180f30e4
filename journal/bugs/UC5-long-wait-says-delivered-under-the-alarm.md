# UC5. A long wait said `delivered` under the alarm

**How it showed.** A wait for two databases ended as delivered, though the first had been restored meanwhile. That fix had caused it.

**Who found it.** An independent tester, who attacked the fix of [DC5](DC5-wait-says-applied-after-a-failover-lost-it.md).

**Cause.** Each database was asked only once.

**Fix.** Its answer is renewed every second.

**Cost.** The waits of a shard make one more read of that database each second.

**Test.** `WaitingTest.aLongWaitDoesNotEndOnWhatADatabaseSaidAtItsStart`, and the case UC5.
