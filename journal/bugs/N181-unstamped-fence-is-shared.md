# N181. A fence that cannot be stamped still passes one database's tokens for another's

**How it showed.** Commit cffc0f2 let two databases use one fence under two addresses. After an upgrade, 20 updates for both made 20 rows in one and none in the other, which was paused over a restart. Nothing was queued, and there was no alarm.
With the right to create tables, the second database's updates were kept, with an alarm.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** An account from before [stamps](D5-a-fence-has-an-owner.md) that cannot make the `_owner` table goes on without it (`StampTable.doesWithout`), so that an upgrade stops no deliveries. Only `database check` and the log warn.

**Fix.** Nothing is delivered without a stamp. The database shows as down, its error names the right that is lacking, and its updates are kept. On MariaDB, where rights are granted table by table, that would have stopped every account
that was made by the earlier guide. So the stamp lies there in the `_sync` table, which such an account can already write, and MariaDB has no `_owner` table. A PostgreSQL account that follows the guide owns its schema.

It costs availability: a PostgreSQL account that may not create tables gets no deliveries from upgraded leaders until it is given the right, or the table. The guide to upgrades says so. The stamp's table has another shape, which no release has had.

**Test.** `StampTableTest.anAccountFromBeforeStampsWritesUnderAStampOrNotAtAll`, and `lab/cases/run N181`. It replaces `onlyAnAccountFromBeforeStampsGoesOnWithoutTheRightToMakeTheTable`, which demanded this bug.
So did the second half of `anAccountThatMayMakeTheTableButNotUseItIsTreatedLikeOneThatMayNotMakeIt`, which now demands a refusal. `aWarmUpStampsNoFenceThatMayBeHalfRestored` looks for MariaDB's stamp in its new place.

An independent check read the change and its tests, and found no fault. The two old tests did demand writes without a stamp, and their successors are stricter.
