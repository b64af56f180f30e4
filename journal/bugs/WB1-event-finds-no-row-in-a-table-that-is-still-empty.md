# WB1. An event finds no row in a table that is still empty

**How it showed.** A charge came between `set` and the resync. It was not booked, or was booked without its insurer, and its wait said `applied`.

**Who found it.** An independent check of the operator's tools.

**Cause.** The row guard judged only updates with a part.

**The fix.** An event is parked while its row is missing, or has an unfilled column. A resync restores the part and retries it.

**Cost.** A batch with events reads their rows once.

**Test.** The case WB1. Also `EventStatementsTest`.
