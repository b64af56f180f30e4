# UP4. An upgrade stopped a view with rules

**How it showed.** No update arrived: `FOR NO KEY UPDATE cannot be applied to the nullable side of an outer join`.

**Who found it.** An independent check of upgrades.

**Cause.** The server counts rules when it says that a view can be updated, and that was taken to mean that it can be locked.

**Fix.** The locking query is tried under a savepoint. A view that refuses it is guarded without a lock, like one that triggers write.

**What failed.** With `WHERE false` in place of `LIMIT 0`, the planner never looked into a view with `DISTINCT`.

**Cost.** A delivery to a view takes up to three more round trips.

**Test.** `RuledViewTest`, and the case UP4.
