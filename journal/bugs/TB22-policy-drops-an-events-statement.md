# TB22. A policy dropped a statement

**How it showed.** A row policy hid an account. A charge changed no row, and was called applied.

**Who found it.** An independent check of the connectors.

**Cause.** Nothing asked about policies for a department's statements.

**Fix.** A statement that meets no row is parked if the transaction has used a table whose policies may hide rows. That may park one that rightly meets none. [A stricter fix](UA9-upgrade-stops-statements-that-no-policy-affects.md) stopped sound databases. So it is still unseen if a policy hides only some of a statement's rows, or hides them inside a routine.

**Test.** `PolicyDoubtTest`, and the case TB22.
