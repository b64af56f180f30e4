# TF2. A valid update that rightly left its row as it was got rejected

**How it showed.** A `write` stored `:value::jsonb - 'ssn'`, and an update added only `ssn`. Another had `coalesce(:value.isolated, false)`, and an update left out a flag that had been `false`. Both were parked, with their patients' later updates.

**Who found it.** An independent check of the fixes to delivery.

**Cause.** The fix of [SD2](SD2-passed-over-allergy-leaves-the-queue.md) assumed that a cleared field always clears its column, and that any statement which mentions `:value` stores all of it.

**Fix.** A cleared field, and a new field that the row lacks, are evidence only where `OwnReads.mirrors` holds: `write` puts the parameter into a column with at most a cast, and `read` gives it back without an expression.

**Cost.** Where a procedure or an expression stands between the part and its column, an update that only clears a field, or only adds one to a document, can be passed over unseen, as before SD2. A default that a trigger or a view gives does not show in the statements, so such an update is still rejected.

**Test.** `ArrivalsTest`, and the case TF2.
