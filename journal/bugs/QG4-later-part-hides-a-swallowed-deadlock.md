# QG4. A later part hid a swallowed deadlock

**How it showed.** Two drugs were dispensed and one was booked, and the wait said applied.

**Who found it.** An independent check of the connectors against the habits of real servers.

**Cause.** A lost savepoint passed for a procedure's own `COMMIT` if each entity had its last token. The ready-made table keeps the tokens of events in a second table, and only the higher of the two was looked at.

**Fix.** Each table must hold the very tokens that the transaction has put there, and every update's token must have preceded its code. Allowing this only for single updates was rejected, since a batch would then lose what follows a `COMMIT`. It costs nothing unless a savepoint is lost.

**Test.** `HiddenRollbackTest`, and the case QG4.
