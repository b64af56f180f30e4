# UA9. A harmless policy stopped a database

**How it showed.** A plain insert under a tenant's policy, or a foreign key to such a table, took the database down.

**Who found it.** An independent check of the new way of running a batch.

**Cause.** The first fix of TB22 ran a doubtful transaction again with `row_security` off, under which every policy is an error.

**Fix.** That was undone. Only a statement that meets no row is doubted.

**Test.** `PolicyDoubtTest`, and the case UA9.
