# YB8. A fraction beside a whole number was rejected

**How it showed.** `:value.temperature > 38` passed `check` and whole numbers, but 38.5 parked its patient. So did `:value.amount * 100` and `COALESCE(:value.dose, 0)`.

**Who found it.** An independent check of the connectors.

**Cause.** PostgreSQL gives a parameter without a type that of the other side.

**Fix.** A fraction beside a sign of comparison is cast to `numeric`. Elsewhere `check` asks for `::int` or `::numeric`, if the server describes a field as an integer and would also accept it as `numeric`. One that is stored whole, or only compared, needs no cast.
That is a problem for new statements, and a warning for those that are listed already, whose deliveries do not change.

**What failed.** Casting every operand. `SET tablets = tablets - :value.taken` then rounded half a tablet away unseen (ZB1). For that attempt the case's third statement had been changed, which an independent review called a weakening. It is back.
A sound fix has to know whether the result ends in a column of whole numbers. The server describes only the parameters of a statement, and `EXPLAIN VERBOSE` hides the cast that rounds.

**Cost.** A new statement such as `SET due = due + :value.cents` needs a cast.

**Test.** `SilentChangesTest`, and the case YB8, which now adds the casts that `check` asks for.
