# DR5. A wait said `applied` for a row that was known to be behind

**How it showed.** One row was put back, and its next update was parked as `DATABASE_BEHIND`. The wait for the lost update said `applied`.

**Who found it.** An independent review of the design predicted it, and a tester showed it.

**Cause.** The database was asked only while an alarm stood, and no witness had been lost.

**Fix.** Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`. A token that is too low raises the alarm.

**Cost.** Each wait costs a read, and says `timed_out` while the database is down.

**Test.** `FatesTest`, and the case DR5.
