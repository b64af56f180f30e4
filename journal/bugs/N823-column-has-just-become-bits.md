# N823. A MariaDB column that had just become a BIT or an ENUM took another value

**How it showed.** In the ten seconds after an `ALTER TABLE`, a department's statement stored 860171057 for `3E+1`, `b` for `"2"`, and `3` for 1. Nothing was parked.

**Who found it.** Found by a developer, by reading the fix of N731.

**Cause.** The fixes of N122, N301 and N721 judge a value by a search of the catalogue that is kept for ten seconds.

**Fix.** After a statement has run, and while it holds its locks, a narrower search reads the tables that it names and the routines that it calls. If that finds anything new, the transaction is rolled back and judged again.
It costs each transaction with a statement a few short queries. The one for the tables took 2 ms by itself, and 4 ms on a server with 1,500 tables.

**Test.** `WholeEffectTest.aColumnThatHasJustBecomeBitsOrAnEnumerationCountsAtOnce` and `andSoDoesSuchAParameter`, the mutant `new-enumeration-goes-unseen`, and the case N823.
