# N932. Single updates waited for minutes behind a bulk job

**How it showed.** A bulk job saved 60 updates on each of 1,000 entities, for a database that takes 10 ms a row. Single updates of other entities then waited 63 to 151 s, where it had been 22 to 43 s. Nothing was lost or out of order.

**Who found it.** Found by an independent tester, who attacked the fix of [N920](N920-fresh-updates-wait-behind-a-burst.md). That fix had caused it.

**Cause.** An entity that had had a fresh update went to the front after each of its batches, until its whole backlog was gone.

**Fix.** It gives the front up once one of its updates is confirmed and it has no fresh one left. In three runs of the tester's load, the longest wait was 12 to 24 s.

**Test.** `SlowCatchUpTest.theLongChainsOfABulkJobDoNotKeepTheFront`, and the mutant `long-chain-keeps-the-front`.
