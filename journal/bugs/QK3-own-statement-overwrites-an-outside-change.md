# QK3. An own statement overwrote a change from outside

**How it showed.** A pharmacist's entry of an allergy was erased by an update of another field, with no alarm.

**Who found it.** An independent check of the known issues on real processes.

**Cause.** Statements without a `read` cannot be guarded, and `database check` called that good.

**Fix.** They need `"unguarded": true`. [Applied means that the update has run](../applied-means-run.md) has the options and the cost.

**Test.** `ArrivalsTest`, and the case QK3.
