# N782. An update that was given up hid a lost row

**How it showed.** An entity's latest update had been given up, and its mapped table was emptied later. Resync refilled every other row, and it, verify and `database remove` all exited 0.

**Who found it.** Found by an independent tester of the operator's tools.

**Cause.** Every difference under a token that was given up counted as `given_up`, even if there was no row at all.

**Fix.** A missing row is right if the entity's first update was given up, and a resync must not deliver that one. So the leader now notes in the decision whether the database keeps a row.
If it does and the row is gone, the entity is `different`, and resync offers it the current part, as for one that is behind.
A decision that an earlier version logged or replayed lacks the note, and nothing else kept that fact. Its entity is listed as `given_up`, as before.

**Test.** `ResyncTest.givingUpExplainsAMissingRowOnlyIfThereNeverWasOne`, the mutants `given-up-hides-a-lost-row` and `resync-makes-a-given-up-row`, and the case N782.
