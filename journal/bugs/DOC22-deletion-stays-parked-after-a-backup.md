# DOC22, JO16. A deletion stayed parked after a backup

**How it showed.** A key column was widened while a backup held the table of deleted keys. The deletion of a key that needed the wider type was rejected, and stayed parked until `database retry`.

**Who found it.** Reviews of the manual and the journal.

**Cause.** The error of Fencepost's own table was taken for the department's verdict on the update.

**Fix.** While that table awaits an alteration, a deletion with a value that does not fit counts as failing, and so is tried again. In an ordered database it waits like a locked update, and holds back what may be tied to it.

**Test.** `KeyColumnTest.aDeletionWhoseKeyAwaitsTheAlterationIsNotRejected`.

## A conflict from before an upgrade

**How it showed.** A version before format 6 parks a key's refusal as `REJECTED`, and that stayed parked after the upgrade.

**Fix.** Only the server's words tell such a chain from a true rejection, so the database is asked again. Just before a shard logs its first name for the marks, which came with the same format, it unparks every chain that is parked as `REJECTED`. Each then gets today's verdict. Nothing new is stored. Retrying all parked chains was rejected, since a later reign could take a stranger's token for its own earlier offer. A restored shard has no name either, so what was parked in a backup is left as it is.

**Cost.** A true rejection is offered once more at such an upgrade, and cannot be given up until the database has answered. The shard's thread reads the parked chains for that. If the leader dies in that very moment, a chain whose parking was still on its way to the log needs `database retry` as before.

**Test.** `ParkedBeforeUpgradeTest`, and the case DOC22.

**Not reproduced.** JO16 also expects a false alarm if an empty table is mapped while entities that were once deleted are being updated. The case JO16 did that once with 400 entities, and no alarm came. It takes a repeat at the very moment of the change, so this does not rule it out.
