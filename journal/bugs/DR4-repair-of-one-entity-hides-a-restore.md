# DR4. The repair of one entity hid a whole restore

**How it showed.** One busy patient was every witness. It was reconciled during the pause, and 20 lost orders were then `applied`, with no alarm.

**Who found it.** An independent review of the design predicted it, and a tester showed it.

**Cause.** The repair healed the witnesses before they were read.

**Fix.** A leader that logs a `went_back` loss raises the alarm first, and only a whole comparison clears that. What a resync has written becomes a witness too. Every wait now [asks the database](../fates.md) for the entity's token before it says `applied`.

**Cost.** After such a `reconcile`, the alarm stays until a `verify` or a `resync`.

**Test.** `WaitingTest.aRepairRaisesTheAlarmThoughItHealsEveryWitness`, and the case DR4.
