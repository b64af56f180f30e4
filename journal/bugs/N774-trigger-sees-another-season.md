# N774. A trigger saw a time of the other season an hour off

**How it showed.** In January, a MariaDB in Berlin got a dose that was due on 15 July at 08:00. The mapped `TIMESTAMP` was right, but a trigger copied it to a `DATETIME` as 07:00. Nothing was parked.

**Who found it.** An independent tester of the connectors, on real processes.

**Cause.** Every statement that wrote such a column ran under the server's present offset, so that both moments of the hour in which the clocks go back could be written. Triggers inherit that zone.

**Fix.** The server is asked which moments do not come back from their local time. Only rows with one of those are written under the offset, and all others in the session's own zone. It costs a query for each batch.
No other writer can give that one hour a year in the session's zone either. For it, a trigger still sees the present offset, which is the moment's own unless it is written in the other season.

**Test.** `ExactValuesTest.aTriggerSeesAMomentOfEitherSeasonAsAnyOtherWriterWouldShowIt`, the mutant `every-moment-under-one-offset`, and the case N774.
