# D6. A driver that replayed a transaction turned the fence back

**How it showed.** With `transactionReplay=true` in a MariaDB URL, a leader that froze inside a delivery and woke charged a patient twice, and the fence's token went back.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** The fence's row was changed without a condition, on the strength of a locking read whose result the driver ignored when it replayed.

**Fix.** Such parameters are refused, since only listed ones are allowed, and that is why the case says `gone`. Beneath that, the fence now advances only from the token that was read. On MariaDB a row with
another token makes the statement fail, because a replaying driver looks at no count. It costs one more parameter for each row.

**Test.** `ConditionalFenceTest`, on both servers. Mutant: `fence-advances-blindly`.

An independent check read the change, and found no fault.
