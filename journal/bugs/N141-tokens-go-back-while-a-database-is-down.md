# N141. Tokens went back if a database was down during an override

**How it showed.** An override went on from a log that had missed earlier ones, while a database was down. Tokens went back, and the entity was parked.

**Who found it.** It came up while other bugs were being fixed and checked. Who saw it first was not recorded.

**Cause.** The leap can start only above the tokens of databases that answer ([R4](R4-second-override-repeats-tokens.md)), and the command only warned of one that did not.

**Fix.** The command changes nothing until every database has told its highest token. No node can stand in for it, since the disks that knew those tokens are the lost ones.
That costs availability: a database that is down now holds up an override, until the operator names it in `--without-database`. The refusal says so, and what that risks.
With that option tokens can still go back, and the entities are then parked with an alarm.

**Test.** `LostDisksTest.anOverrideWaitsForADatabaseThatIsDownUnlessToldNotTo`. Mutant: `override-skips-silent-database`. Case: `lab/cases/run N141`, which says `gone` because the override is refused.

An independent check read the fix, and found no fault in it.
