# XB6. Tokens never leapt when a guessed database answered

**How it showed.** A grant was far below the database's token, 15 s after its return.

**Who found it.** An independent attempt to break earlier fixes.

**Cause.** The first fix of TA6 made a wish that placement took for one which the charter held already. Its test stopped short of placement.

**Fix.** A wish that raises `tokens_above` is granted.

**Cost.** None.

**Test.** `LateTokensTest`, and the case XB6.
