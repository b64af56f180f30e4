# UA2. A setting with a computed name leaked to later updates

**How it showed.** One doctor's override was recorded on other patients' orders.

**Who found it.** An independent check of the new way of running a batch.

**Cause.** The names to put back were sought in the text of routines.

**Fix.** Updates get a transaction each if a statement or trigger may reach code that computes a setting's name. [The design](../batches-in-succession.md) has what else was tried, and the cost.

**Test.** `SharedTransactionTest`, and the case UA2.
