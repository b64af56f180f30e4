# W5. Repairs took effect twice

**How it showed.** Giving an update up fired the table's trigger again with the old value, and a resync could run a department's `delete` twice.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** Both wrote to the department's row under a token for which it had nothing new.

**Fix.** A given-up token goes into a table of its own, and a resync writes under the database's token only if the value differs ([once for each
token](../once-for-a-token.md)). Each batch for the ready-made table costs one more short query, and giving up needs format 5.

**Test.** `OnceTest`, and the mutants `giving-up-fires-trigger` and `restore-runs-twice`. The case `W5-give-up-repeats` says `gone`: each charge was
seen once.

`TargetConformance` and `DeliveryTest` demanded that a database with a department's own statement runs a second restore under the same token, which is this bug. Such a restore must now be stale.
An independent check found both tests as strict as before in all else.
