# N789. An update that an earlier version gave up can hide a lost row (open)

**How it showed.** Commit cffc0f2 gave up an entity's latest update. After the upgrade its table was emptied, and `verify` exited 0.

**Who found it.** The developer of the fix of [N782](N782-given-up-hides-a-lost-row.md), by reading. Its case then showed it on real processes.

**Cause.** That fix notes in each decision whether the database keeps a row. An earlier version's decision has no such note.

**Still open.** No exact fix is possible. In one history the entity's first update is given up, and it never has a row. In the other its second is given up, and the row is lost later.
Once the queue has let go of those updates, the record, the decision and the database have the same form in both. Calling both `different` would be wrong for the first, and a resync would then deliver what an operator gave up.
The entity is still listed, as `given_up`. Its next update ends the doubt, and until then [`database remove` refuses](N882-remove-drops-a-given-up-part.md).

**Test.** The case N789, which is expected to fail.
