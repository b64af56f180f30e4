# TB9. The updates of a batch shared a transaction's state

**How it showed.** 20 invoices went through a scratch table that is emptied at each commit, and were booked as 210 charges.

**Who found it.** An independent check of the connectors.

**Cause.** They shared a transaction, and so its temporary tables and local settings.

**Fix.** A batch that has written a temporary table is rolled back, and its updates get a transaction each. Local settings are put back after each update. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SharedTransactionTest`, and the case TB9.
