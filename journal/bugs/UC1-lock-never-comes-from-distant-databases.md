# UC1. A lock never came from distant databases

**How it showed.** With round trips of 150 and 300 ms, no `wait_for` lock was granted for both databases, nor for one while others took turns. That fix had caused it.

**Who found it.** An independent tester, who attacked the fix of [DC5](DC5-wait-says-applied-after-a-failover-lost-it.md).

**Cause.** A read took longer than a lock may keep its turn, and its answer was too old by the next turn.

**Fix.** The lock goes on asking while it queues again, and a slow database's latest answer counts until the next is due.

**Cost.** With a database whose read takes over 400 ms, a grant can rest on an answer as old as that read plus 1.4 s.

**Test.** `WaitingTest.aLockForASlowDatabaseIsGrantedAtItsNextTurnHoweverLongOthersHoldTheirs`, and the case UC1.
