# UA8. A closed catalogue stopped all deliveries

**How it showed.** An account that may not read `pg_proc` got no update.

**Who found it.** An independent check of the new way of running a batch.

**Cause.** The search for local settings read it without asking.

**Fix.** The right is asked for first. Without it, updates go singly, and in a transaction each if any routine may run.

**Test.** `SharedTransactionTest`, and the case UA8.
