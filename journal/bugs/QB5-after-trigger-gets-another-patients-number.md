# QB5. A trigger got another patient's number

**How it showed.** Under a true declaration, 28 of 30 accounts were opened under another patient's number, with no alarm.

**Who found it.** An independent check of delivery.

**Cause.** Declared parts shared a statement. PostgreSQL runs the triggers after each row only once all rows are written, so `currval` gave the last row's number. The search for that word counted only for updates with events.

**Fix.** [The code of two updates is never interleaved](../no-interleaving.md), which has the options and the cost.

**Test.** `SessionValuesTest`, and the case QB5.
