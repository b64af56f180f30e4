# N671. Deferred triggers ran early for the rest of a batch

**How it showed.** A deferred trigger added up an audit table. Doses of 10, 20 and 30 in one batch came to 30.

**Who found it.** An independent tester, who attacked the fix of N623 on real processes.

**Cause.** The first fix of [N623](N623-deferred-trigger-changes-the-row.md) ran the deferred triggers after each step of a batch. PostgreSQL then defers nothing more in that transaction.

**Fix.** They run once, after the last write, and the rows that the batch leaves are then read back again. That is skipped in a database without any deferrable trigger. It costs a round trip, and two more in other databases.

**Test.** `WholeEffectTest.aDeferredTriggerRunsAtTheEndOfItsOwnUpdate`, the mutant `deferred-triggers-run-after-each-step`, and the case N671.
