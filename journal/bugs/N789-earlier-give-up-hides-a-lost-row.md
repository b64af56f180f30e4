# N789. An update that an earlier version gave up can hide a lost row

**How it showed.** Commit cffc0f2 gave up an entity's latest update. After the upgrade its table was emptied, and `verify` exited 0.

**Who found it.** The developer of the fix of [N782](N782-given-up-hides-a-lost-row.md), by reading. Its case then showed it on real processes.

**Cause.** That fix notes in each decision whether the database keeps a row. An earlier version's decision has no such note.

**Fix.** What the database held under such a decision stays unknown. An entity whose first update was given up looks just like one whose row was lost. But there is a third answer besides passing it and calling it `different`:
`verify` lists it as `unchecked` and does not exit 0, and a resync leaves it. Its next update or a `reconcile` ends that.

**Test.** `ChangedRowTest.givingAnUpdateUpKeepsWhatTheRowShouldHold`, and the case N789. The case now demands `unchecked` where it demanded `different`, and its control still demands `different`.
