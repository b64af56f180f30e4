# ZB6. A procedure's rollback broke the sifting

**How it showed.** On MariaDB, valid updates failed beside rejected ones if a procedure's handler rolled back and signalled the error again.

**Who found it.** An independent check of the connectors' fixes.

**Cause.** That rollback also ended the savepoint of the sifting ([ST6](ST6-rejected-updates-hold-up-valid-ones.md)).

**Fix.** Once a return to the savepoint has failed, that database's batches are only halved.

**Cost.** Many rejections are as slow there as before the fix of ST6.

**Test.** `ManyRejectionsTest.aHandlerThatRollsBackFailsNoOtherUpdate`, and the case ZB6.
