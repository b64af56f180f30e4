# N821. Deleted keys could not follow a key column to a domain

**How it showed.** After a PostgreSQL key had gone from text to a domain over `uuid`, an entity that was made again stayed pending, and the database showed as down.

**Who found it.** Found by a developer, by reading the fix of N710.

**Cause.** That fix converted the deleted keys only for four types, which it knew by their names.

**Fix.** It knows them by their output functions, which a domain shares. It costs nothing.

**Test.** `KeyColumnTest.andAfterItGoesToADomainOfNumbers`, the mutant `deleted-keys-follow-no-domain`, and the case N821.
