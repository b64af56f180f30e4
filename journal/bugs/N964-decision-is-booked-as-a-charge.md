# N964. A decision was booked as a charge

**How it showed.** An entity of a database with its own statements was parked for a conflict. `reconcile --value` saved a decision, and the database refused its `restore`. Once the conflict had cleared, the department's `write` ran for the decision.

**Who found it.** An independent check of the repairs.

**Cause.** Only a repair knew which updates are decisions. It relied on the chain staying blocked, which a conflict, a deleted stray row or a roll forward all end.

**Fix.** The courier marks a decision, and `restore` runs for it. It looks one up only for such a database, and only for a token that is not above the latest decision's.
Refusing decisions for conflicts was written first, and left the other ways open. The like refusal for changed rows is no longer needed.

The same check found that `database remove` dropped the list of losses unread, and that half a surrogate pair in any part ended every `--adopt-columns`. Both are fixed.

**Test.** `RepairsTest`, `MappedColumnsTest`, and the mutant `decision-is-written-as-an-event`.
