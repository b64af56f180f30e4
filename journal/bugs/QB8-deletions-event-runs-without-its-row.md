# QB8. A deletion's event ran without its row

**How it showed.** A discharge was called applied, but its event found no row and booked nothing.

**Who found it.** An independent check of delivery.

**Cause.** The row was demanded only for an update with nothing but events. A deletion passed, since a missing row is what it brings.

**Fix.** Any update whose events run before a write demands the row, also behind own statements with a `read`. It is parked as `ROW_CHANGED` until the row is back. That takes no further read.

**Test.** `ArrivalsTest`, and the case QB8.
