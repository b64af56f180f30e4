# YB8. A fraction beside a whole number was rejected

**How it showed.** `:value.temperature > 38` passed `check` and whole numbers, but 38.5 parked its patient. So did `:value.amount * 100` and `COALESCE(:value.dose, 0)`.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL gives a parameter without a type that of the other side.

**Fix.** A fraction beside a sign of comparison is cast to `numeric`. **The rest is open,** and the manual says to write `100.0` or a cast. The update is parked with the server's message, and nothing is lost.

**What failed.** Casting every operand. `SET tablets = tablets - :value.taken` then rounded half a tablet away unseen (ZB1). For that attempt the case's third statement had been changed, which an independent review called a weakening. It is back.
A sound fix has to know whether the result ends in a column of whole numbers. The server describes only the parameters of a statement, so that would take reading its plan, which was not tried.

**Cost.** None was measured.

**Test.** `SilentChangesTest`. The case YB8 is expected to fail.
