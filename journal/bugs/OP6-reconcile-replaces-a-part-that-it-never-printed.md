# OP6. Reconcile replaces a part that it never printed

**How it showed.** An application saved an allergy after `reconcile --all --keep row` had printed the entity. The allergy ended nowhere.

**Who found it.** An independent check of the operator's tools.

**Cause.** The command printed in one pass, and decided in another.

**The fix.** `ShownSides` remembers what was printed. The command prints an entity again, under its lock, if either side has changed. Printing only under the lock would have shown nothing of the entities that cannot be settled.

**Cost.** An entity may have several lines.

**Test.** The case OP6. Also `RepairBesideWritersTest`.
