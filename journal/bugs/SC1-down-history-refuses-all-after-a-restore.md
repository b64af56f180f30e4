# SC1. After a restore, a history database that is down refuses every update

**How it showed.** `backup resume --without-database audit` exited 0, and every lock and patch of every entity then got `BUSY` until that database was back.

**Who found it.** Independent checks of the operator's tools and, as SB7, of the connectors.

**Cause.** `HeldEntity.needs` makes every write wait for the history's row to be adopted, only to learn the entity's previous token there.

**It is open.** The history has no part to overwrite, so its writes could pass any token from before the restore, and it would never be importing. No fix has been tried yet.

**Test.** The cases SC1 and SB7 are expected to fail.
