# YB8. A fraction beside a whole number was rejected

**How it showed.** `:value.temperature > 38` passed `check` and whole numbers, but 38.5 parked its patient.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL gives a parameter without a type that of the other side.

**Fix.** A fraction that is an operand is cast to `numeric`. `COALESCE(:value.dose, 0)` still rejects one, on purpose: a column of integers would round the cast value unseen. The manual says to write `0.0` there. The finder's case had `0` in its third statement, and now has `0.0`.

**Cost.** None was measured.

**Test.** `SilentChangesTest`, and the case YB8.
