# LC3. A change of telephone number erased an allergy

**How it showed.** An allergy was inserted with SQL. The next update ran the department's procedure, which deleted it, and `verify` found nothing.

**Who found it.** A trial of the product as a new user.

**Cause.** Only tables had the guard against changes from outside. Statements are the only way to keep several rows in a part.

**Fix.** Statements that have a `read` are [guarded too](../guarding-own-statements.md).

**Test.** `ReadGuardTest`, and the case LC3.
