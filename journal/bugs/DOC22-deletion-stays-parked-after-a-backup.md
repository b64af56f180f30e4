# DOC22, JO16. A deletion stayed parked after a backup

**How it showed.** A key column was widened while a backup held the table of deleted keys. The deletion of a key that needed the wider type was rejected, and stayed parked until `database retry`.

**Who found it.** Reviews of the manual and the journal.

**Cause.** The error of Fencepost's own table was taken for the department's verdict on the update.

**Fix.** While that table awaits an alteration, a deletion with a value that does not fit counts as failing, and so is tried again. In an ordered database it waits like a locked update, and holds back what may be tied to it.

**Test.** `KeyColumnTest.aDeletionWhoseKeyAwaitsTheAlterationIsNotRejected`.

**Still open.** A version before format 6 parks a key's refusal as `REJECTED`, and that stays parked after the upgrade. The case DOC22 shows it, and is expected to fail. Only the server's words tell such a chain from a true rejection, and no fix was tried.

**Not reproduced.** JO16 also expects a false alarm if an empty table is mapped while entities that were once deleted are being updated. The case JO16 did that once with 400 entities, and no alarm came. It takes a repeat at the very moment of the change, so this does not rule it out.
