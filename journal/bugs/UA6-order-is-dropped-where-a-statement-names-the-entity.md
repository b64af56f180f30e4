# UA6. The order was dropped wherever a statement named the entity

**How it showed.** Four kinds of statement each gave 16 of 30 wrong results after a backlog, and every update was called applied.

**Who found it.** An independent tester, who attacked the first version of [the rule that doubt keeps the order](../order-unless-shown.md).

**Cause.** Any condition with the entity's key counted as keeping to that entity's rows. An insert that gives way to an earlier one counted as a plain insert.

**Fix.** The condition's column must get the entity's key in every write of that table, must not be given another value, and must not stand in a join. An insert that ignores or catches a conflict makes its unique keys count.

**Cost.** More databases are ordered, such as one whose insert has `ON CONFLICT DO NOTHING` on a key without the entity.

**Test.** `OrderNeededTest`, and the case UA6.
