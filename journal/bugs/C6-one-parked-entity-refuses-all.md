# C6. One parked entity ended up refusing all updates of a healthy database

**How it showed.** PostgreSQL rejected one dose. That entity's later updates filled the budget of 20 MB, and 50 of 50 other entities then got `BACKLOG_FULL`.

**Who found it.** The independent reviews that drew up the list of known bugs.

**Cause.** A parked chain counted against its database's whole budget, and had no bound of its own.

**Fix.** Parked entities are refused earlier than others, with a message that says why: from half of the budget if the entity has 32 updates or 1 MiB on disk, and from three
quarters whatever it has. So a busy parked entity leaves room to correct a quiet one. A chain can also fill the budget during an outage and be parked only afterwards, and another database can take the
rest of the pool. So while a database with parked entities is up, the other entities may pass its budget by half of its even share.

It costs parked entities up to half of their room, and `BACKLOG_FULL` can now mean that this smaller budget is full. Backlogs can take a tenth more disk than their budgets. Beyond half of a budget, each update
costs a look-up while anything is parked. No format changed.

**Test.** `ParkedBudgetTest`, and the mutant `parked-chain-takes-the-budget`. The case `C6-one-parked-entity-refuses-all` says `gone`: the other entities go on.

An independent check read the fix and found no new fault. The budget also shrinks by itself as the disks fill, and once it is far below what is parked, all entities were refused as for any full backlog, which is [N504](N504-budget-shrinks-below-a-parked-chain.md).
