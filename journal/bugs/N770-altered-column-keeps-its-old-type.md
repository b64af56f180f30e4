# N770. A PostgreSQL statement cut values to a column's old type

**How it showed.** After a column had gone from `date` to `timestamp`, or from `real` to `double precision`, a department's own statement stored midnight for 18:30, and 1234567.875 for 1234567.891. Nothing was parked.
An update that had overflowed an `integer` was still rejected after the column had become a `bigint`.

**Who found it.** Found by an independent tester of the connectors, on real processes.

**Cause.** The driver kept the statement prepared for the life of each connection. The server chooses the types of its parameters once, and keeps them when it plans it anew.

**Fix.** The driver keeps no statement once it is closed. So each transaction prepares it again, under locks that keep its tables as they are. That costs each transaction one parse and a few plans.
Rows that were written within half an hour of such a change may hold cut values, which `verify` cannot see.

**Test.** `WholeEffectTest.aStatementFollowsAColumnToItsNewType` and `andLeavesNoPreparedStatementsBehind`, the mutant `statement-keeps-old-types`, and the cases N770 and N770b.
