# TA6. A new cluster took low tokens from the clock

**How it showed.** A cluster was founded while a database was down. Its versions stayed below the earlier cluster's, even after that database was back.

**Who found it.** An independent check of the core.

**Cause.** The guess from the clock was never checked.

**Fix.** The placement group's leader reads the highest token of an importing database once that answers, and raises `tokens_above` if the guess was low (`LateTokens`). A database without a mark of this cluster has only the tokens of others. Updates from before that answer stay too low: see [what old disks can hide](../what-old-disks-can-hide.md).

**Cost.** One search for the highest token by each placement leader, until the database has a mark.

**Test.** `LateTokensTest`, and the case TA6.
