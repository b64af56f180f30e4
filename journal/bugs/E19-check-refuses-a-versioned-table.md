# E19. `database check` refused a table that keeps its history

**How it showed.** A MariaDB table with explicit columns for its period was said to lack a unique key.

**Who found it.** An independent tester.

**Cause.** The server adds the period's end to each unique key.

**Fix.** That column is left out when keys are compared.

**Test.** `MappingTest`, and the case E19.
